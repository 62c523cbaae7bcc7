package migration

import "norvale.example/fabric/internal/vswitch/datapath/netio"

// ProbeSender handles a control message that arrived on an unknown device. It calls Config.Probe if a session, the table or the
// message's grant shows that sourceIP is a host of the cluster. Any other address could be a guest's, which must see no probe.
func (r *Replicator) ProbeSender(sourceIP [4]byte, portID uint64, data []byte) {
	received, ok := parseMessage(data)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !ok || r.isClosed {
		return
	}
	if current := r.findSession(portID, sourceIP); current != nil {
		r.config.Probe(current.peer)
		return
	}
	if binding, found := r.findBinding(portID, sourceIP); found {
		if !binding.Fenced {
			r.config.Probe(netio.NewAddress(binding.TunnelAddress))
		}
		return
	}
	if r.config.Membership != nil && len(received.grant) > 0 {
		granted := newRequest(Source{IP: sourceIP}, portID, &received)
		granted.needsProbe = true
		r.queueVerification(granted)
	}
}
