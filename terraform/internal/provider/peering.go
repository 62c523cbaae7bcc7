package provider

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"norvale.example/fabric/client"
)

// A peeringSide is a peering as one of its networks sees it. Between tenants each side declares one, and the second accepts the first's request.
type peeringSide struct {
	Name          string `json:"name" readOnly:"true" doc:"NETWORK/PEER_TENANT/PEER_NETWORK."`
	ID            uint64 `json:"id" readOnly:"true"`
	Network       string `json:"network"`
	Peer          string `json:"peer,omitempty" doc:"TENANT/NETWORK, for a network of another tenant."`
	PeerNetworkID uint64 `json:"peer_network_id,omitzero" doc:"For a network of this tenant. Otherwise it is empty until the peer accepts."`
	PeerCIDR      string `json:"peer_cidr,omitempty" readOnly:"true" doc:"Empty until the peer accepts."`
	State         string `json:"state" readOnly:"true" doc:"active, or requested until the peer accepts."`
}

var peeringKind = &kind[peeringSide]{
	name: "peering", description: "Connects two networks. Between tenants, both must declare it.",
	rules:   ruleTable{"network": parentNetwork, "peer": allocatedOnce, "peer_network_id": allocatedOnce},
	setName: (*peeringSide).setName,
	read:    readPeering,
	create:  createPeering,
	update: func(change[peeringSide]) ([]client.Operation, error) {
		return nil, errors.New("a peering has no mutable attribute")
	},
	delete: func(t *tenant, side *peeringSide) []client.Operation {
		return []client.Operation{{Type: client.OperationPeeringDelete, A: t.name + "/" + side.Network, B: side.Peer, ExpectedID: &side.ID}}
	},
}

func (s *peeringSide) setName() { s.Name = s.Network + "/" + s.Peer }

// readPeering ignores a request of the peer, to which this side has not consented.
func readPeering(ctx context.Context, t *tenant, name string) (*peeringSide, error) {
	network, peer, _ := strings.Cut(name, "/")
	peerings, err := t.api.ListPeerings(ctx, t.name)
	for _, peering := range peerings {
		side := &peeringSide{Name: name, ID: peering.ID, Network: network, Peer: peer, State: peering.State}
		switch local := t.name + "/" + network; {
		case peering.A == local && peering.B == peer:
			side.PeerNetworkID, side.PeerCIDR = peering.BID, peering.BCIDR
		case peering.B == local && peering.A == peer && peering.State == client.PeeringActive:
			side.PeerNetworkID, side.PeerCIDR = peering.AID, peering.ACIDR
		default:
			continue
		}
		return side, nil
	}
	return nil, err
}

// createPeering completes the name of side.
func createPeering(ctx context.Context, t *tenant, side *peeringSide) ([]client.Operation, error) {
	operationType := client.OperationPeeringRequest
	switch {
	case (side.Peer == "") == (side.PeerNetworkID == 0):
		return nil, errors.New("expected exactly one of peer and peer_network_id")
	case strings.HasPrefix(side.Peer, t.name+"/"):
		return nil, fmt.Errorf("peer %q is a network of this tenant: set peer_network_id instead", side.Peer)
	case side.Peer == "":
		name, err := t.resolveReference(ctx, reference{"network", strconv.FormatUint(side.PeerNetworkID, 10), true})
		if err != nil {
			return nil, fmt.Errorf("peer_network_id: %w", err)
		}
		operationType, side.Peer = client.OperationPeeringCreate, t.name+"/"+name
		side.setName()
	}
	return []client.Operation{{Type: operationType, A: t.name + "/" + side.Network, B: side.Peer}}, nil
}
