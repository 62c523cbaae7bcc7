package consensus

// GetHighestEpoch returns the highest epoch that a switch or a replica has reported to this one.
func (n *Node) GetHighestEpoch() uint64 { return n.commitProofs.getLatest().Epoch }
