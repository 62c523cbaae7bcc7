package record

import (
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Peering is an active peering, or a request from the owner of network A to the owner of network B.
type Peering struct {
	ID, Version uint64
	A, B        string // "tenant/network"
	// BID is 0 in a request whose target did not exist or was deleted. Such a request can never be
	// accepted. It is stored so that the requester cannot probe for the names of other tenants.
	AID, BID uint64
	Active   bool
}

// PeeringCodec is the stored form of a Peering.
var PeeringCodec = newCodec(encodePeering, decodePeering)

func encodePeering(p *Peering, _ *MessageBuffers) *storedpb.Peering {
	return &storedpb.Peering{Id: p.ID, Version: p.Version, A: p.A, B: p.B, AId: p.AID, BId: p.BID, Active: p.Active}
}

func decodePeering(m *storedpb.Peering) *Peering {
	return &Peering{ID: m.Id, Version: m.Version, A: m.A, B: m.B, AID: m.AId, BID: m.BId, Active: m.Active}
}
