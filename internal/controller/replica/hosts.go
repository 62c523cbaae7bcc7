package replica

import (
	"errors"
	"fmt"

	"norvale.example/fabric/internal/controller/intent"
)

// ErrUnknownHost means that no registered host has the given name.
var ErrUnknownHost = errors.New("unknown host")

// FindHost returns the named host, or an error that wraps ErrUnknownHost.
func FindHost(state *intent.State, name string) (*intent.Host, error) {
	if host := state.FindHost(name); host != nil {
		return host, nil
	}
	return nil, fmt.Errorf("%w: name=%q", ErrUnknownHost, name)
}

// CaptureHosts returns the hosts of the last version that this replica has applied.
func (r *Replica) CaptureHosts() (hosts *intent.HostSet) {
	r.ReadLocal(func(state *intent.State) { hosts = state.CaptureHosts() })
	return hosts
}
