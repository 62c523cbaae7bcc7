package agent

import (
	"context"
	"net/netip"
	"sync"

	"norvale.example/fabric/internal/wire/protocol"
)

// maxQueuedGrantRequestCount exceeds the ports of a host.
const maxQueuedGrantRequestCount = 4096

// RequestGrant asks the connected replica for the grant of a local port, which goes to Config.HandleGrant. It never
// blocks, so Forwarder.Publish may call it. The caller repeats a request that gets no answer.
func (a *Agent) RequestGrant(networkID, portID uint64) {
	a.queueGrantMessage(&protocol.SwitchMessage{GrantRequest: &protocol.GrantRequest{NetworkId: networkID, PortId: portID}})
}

// CheckGrantee is like RequestGrant, but asks whether the host at tunnelAddress is registered and unfenced. If so, Config.ConfirmGrantee is called.
func (a *Agent) CheckGrantee(portID uint64, tunnelAddress netip.AddrPort) {
	a.queueGrantMessage(&protocol.SwitchMessage{GranteeCheck: &protocol.GranteeCheck{PortId: portID, TunnelAddress: tunnelAddress.String()}})
}

func (a *Agent) handleGranteeConfirmation(confirmation *protocol.GranteeCheck) {
	if address, err := netip.ParseAddrPort(confirmation.TunnelAddress); err == nil {
		a.config.ConfirmGrantee(confirmation.PortId, address)
	}
}

// A grantQueue takes memory only while it has messages, unlike a channel of that capacity.
type grantQueue struct {
	mutex    sync.Mutex
	messages []*protocol.SwitchMessage
	signal   chan struct{}
}

func (a *Agent) queueGrantMessage(message *protocol.SwitchMessage) {
	queue := &a.grantRequests
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.messages) < maxQueuedGrantRequestCount {
		queue.messages = append(queue.messages, message)
	}
	select {
	case queue.signal <- struct{}{}:
	default:
	}
}

func (q *grantQueue) takeMessages() (messages []*protocol.SwitchMessage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	messages, q.messages = q.messages, nil
	return messages
}

func (a *Agent) sendGrantRequests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.grantRequests.signal:
		}
		a.mutex.Lock()
		s := a.replicas.getSynchronizedStream()
		a.mutex.Unlock()
		for _, request := range a.grantRequests.takeMessages() {
			if s != nil {
				_ = s.sendMessage(request) // A write error reaches the stream's reader too.
			}
		}
	}
}
