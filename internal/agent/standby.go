package agent

import (
	"context"
	"net"
	"time"
)

// standbyLifetime is shorter than a replica's timeout for the Hello.
const standbyLifetime = 25 * time.Second

// maintainStandby keeps a TLS connection to a second replica while active lasts,
// so that a failover needs no handshake.
func (a *Agent) maintainStandby(active *stream) {
	for active.ctx.Err() == nil {
		a.openStandby(active.ctx)
		select {
		case <-active.ctx.Done():
		case <-time.After(standbyLifetime):
		}
	}
}

func (a *Agent) openStandby(ctx context.Context) {
	a.mutex.Lock()
	target := a.replicas.selectReplica(time.Now())
	a.mutex.Unlock()
	if target == nil {
		return
	}
	connection, err := a.config.Dial(ctx, target.address)
	if err != nil {
		return
	}
	stopClosing := context.AfterFunc(ctx, func() { connection.Close() })
	if _, err := connection.Write(nil); !stopClosing() || err != nil {
		connection.Close()
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if target.standby != nil {
		target.standby.Close()
	}
	target.standby, a.replicas.preferred = connection, target
}

func (a *Agent) dialReplica(s *stream) (net.Conn, error) {
	a.mutex.Lock()
	standby := s.replica.standby
	s.replica.standby = nil
	a.mutex.Unlock()
	if standby != nil {
		return standby, nil
	}
	return a.config.Dial(s.ctx, s.replica.address)
}
