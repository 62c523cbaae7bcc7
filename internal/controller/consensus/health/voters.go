package health

import "slices"

// A Rank says how well a replica could lead. The values are part of the wire format.
type Rank uint8

const (
	// RankIsolated means that its large packets reach no majority.
	RankIsolated Rank = iota
	// RankSends means that they reach a majority, so that it can commit any entry.
	RankSends
	// RankExchanges means that this majority can also forward large proposals to it.
	RankExchanges
)

// A Voter is a replica's record of one voter. An age is the number of ticks since an event.
type Voter struct {
	IsSelf bool
	// Rank and ReceivesLargePackets, from this replica, are the voter's report. They are zero without a recent one.
	Rank                 Rank
	ReceivesLargePackets bool
	// SendsLargePackets is set if they arrive at this replica.
	SendsLargePackets bool

	// Only a leader uses the remaining fields. IsActive means that the voter answers heartbeats, and IsReplicating that it stores entries.
	IsActive, IsReplicating bool
	StoredIndex             uint64
	// IsProbed is false until the voter's history has been checked. EchoAge is valid only with it.
	IsProbed bool
	EchoAge  int
	// TransferAge refers to the progress of a backlog or a snapshot towards the voter, and ReceiveAge to that of its bulk stream.
	TransferAge, ReceiveAge int
	// IsFetchingSnapshot shows that the voter receives large packets, although the transfer can starve the padding that tests that.
	IsFetchingSnapshot bool
}

// Voters has each voter once.
type Voters []Voter

func (voters Voters) hasMajority(matches func(Voter) bool) bool {
	count := 0
	for _, voter := range voters {
		if voter.IsSelf || matches(voter) {
			count++
		}
	}
	return 2*count > len(voters)
}

// GetRank returns the rank of the replica that has observed voters.
func (voters Voters) GetRank() Rank {
	switch {
	case voters.hasMajority(func(v Voter) bool { return v.IsFetchingSnapshot || v.ReceivesLargePackets && v.SendsLargePackets }):
		return RankExchanges
	case voters.hasMajority(func(v Voter) bool { return v.IsFetchingSnapshot || v.ReceivesLargePackets }):
		return RankSends
	default:
		return RankIsolated
	}
}

func (v Voter) isEchoing() bool { return v.IsActive && v.IsProbed && v.EchoAge <= 4*ProbeIntervalTicks }

// getMajoritySilence returns the ticks within which the bulk streams of a majority have shown progress.
func (voters Voters) getMajoritySilence() int {
	silences := make([]int, len(voters))
	for index, v := range voters {
		if v.IsProbed && !v.IsSelf { // A probe or its echo waits behind other bytes, or shares the link with them.
			silences[index] = min(v.EchoAge, v.TransferAge, v.ReceiveAge)
		}
	}
	slices.Sort(silences)
	return silences[len(silences)/2]
}
