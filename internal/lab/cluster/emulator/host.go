package emulator

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/pki"
)

// A host is what outlasts the restarts of one emulated switch.
type host struct {
	HostConfig
	service     *Service
	credentials *pki.Credentials
	// conditions is replaced under mutex.
	conditions atomic.Pointer[conditionsSnapshot]

	// mutex guards the remaining fields, and the mutable ones of the host's instances.
	mutex    sync.Mutex
	instance *instance // nil while the host is stopped.
	// stored is the content of the disk. Its Table is nil if there is no store.
	stored            tablestore.State
	fallbackAddresses []string
	records           Records
	resyncs           []resync
}

type conditionsSnapshot struct {
	Conditions
	isReplaced chan struct{}
}

func newHost(service *Service, config HostConfig) *host {
	h := &host{HostConfig: config, service: service}
	h.conditions.Store(&conditionsSnapshot{isReplaced: make(chan struct{})})
	return h
}

// saveAddresses implements agent.Config.SaveReplicaAddresses. The members never change.
func (h *host) saveAddresses(_, fallbackAddresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.fallbackAddresses = fallbackAddresses
}

func (h *host) setConditions(next Conditions) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.conditions.Load()
	// Stopping comes first, because the new conditions may release a blocked write.
	if !next.IsRunning && h.instance != nil {
		h.instance.stop()
		h.instance = nil
	}
	h.conditions.Store(&conditionsSnapshot{next, make(chan struct{})})
	close(previous.isReplaced)
	switch {
	case next.IsRunning && h.instance == nil:
		if next.ErasesStore {
			h.stored, h.fallbackAddresses = tablestore.State{}, nil
		}
		h.instance = startInstance(h, next.TunnelAddress)
	case next.IsRunning && next.Partition != previous.Partition:
		for open := range h.instance.sockets {
			err = errors.Join(err, open.setPartition(next.Partition))
		}
	}
	return err
}

// waitWhile blocks while the host's conditions satisfy isBlocked, unless ctx ends.
func (h *host) waitWhile(ctx context.Context, isBlocked func(*Conditions) bool) error {
	for current := h.conditions.Load(); isBlocked(&current.Conditions); current = h.conditions.Load() {
		select {
		case <-current.isReplaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (h *host) getInstance() *instance {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.instance
}

func (h *host) moveRecords(destination *Records) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	destination.Applied = append(destination.Applied, h.records.Applied...)
	destination.Handshakes = append(destination.Handshakes, h.records.Handshakes...)
	h.records = Records{Applied: h.records.Applied[:0]}
}
