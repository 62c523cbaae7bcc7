// Package diagnostics reads tables, connections and counters from switches through any replica, and traces packets.
package diagnostics

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// A Client queries the switches of a replica's cluster. It is safe for concurrent use.
type Client struct {
	replica  *replica.Replica
	tracker  *enforcement.Tracker
	retained retainedQueries
}

// NewClient returns a client that compares switches with the state of source.
func NewClient(source *replica.Replica) *Client {
	return &Client{replica: source, tracker: source.Tracker()}
}

// SegmentMap holds the segments of one table by network id.
type SegmentMap = map[uint64]*flowtable.EntrySet

func (c *Client) resolveHost(ctx context.Context, name string) (host *intent.Host, err error) {
	err = c.replica.Read(ctx, func(state *intent.State) error {
		host, err = replica.FindHost(state, name)
		return err
	})
	return host, err
}

// GetHostConnections returns the connections that a host's switch tracks.
func (c *Client) GetHostConnections(ctx context.Context, hostName string) (connections client.HostConnections, err error) {
	err = c.fetchJSON(ctx, hostName, protocol.DiagnosticKind_DIAGNOSTIC_KIND_CONNECTIONS, &connections)
	return connections, err
}

// GetHostCounters returns the packet counters of a host's switch.
func (c *Client) GetHostCounters(ctx context.Context, hostName string) (counters client.HostCounters, err error) {
	err = c.fetchJSON(ctx, hostName, protocol.DiagnosticKind_DIAGNOSTIC_KIND_COUNTERS, &counters)
	return counters, err
}

func (c *Client) fetchJSON(ctx context.Context, hostName string, kind protocol.DiagnosticKind, result any) error {
	host, err := c.resolveHost(ctx, hostName)
	if err != nil {
		return err
	}
	response, err := c.QuerySwitch(ctx, host.ID, &protocol.DiagnosticRequest{Kind: kind})
	if err != nil {
		return err
	}
	return json.Unmarshal(response.Body, result)
}

// GetHostTable returns the table by which a host's switch forwards.
func (c *Client) GetHostTable(ctx context.Context, hostName string) (client.HostTable, error) {
	host, err := c.resolveHost(ctx, hostName)
	if err != nil {
		return client.HostTable{}, err
	}
	response, installed, err := c.FetchSegments(ctx, host.ID, "", nil)
	if err != nil {
		return client.HostTable{}, err
	}
	var digest flowtable.Digest
	for _, segment := range installed {
		digest = digest.Add(segment.Digest())
	}
	entries, err := c.ListEntriesNotIn(installed, nil)
	return client.HostTable{Version: response.Version, Digest: digest.String(), Entries: entries}, err
}

// GetHostDifference compares the table of a host's switch with its target.
func (c *Client) GetHostDifference(ctx context.Context, hostName string) (client.HostDifference, error) {
	host, err := c.resolveHost(ctx, hostName)
	if err != nil {
		return client.HostDifference{}, err
	}
	tables, err := c.fetchTables(ctx, host.ID)
	return tables.Difference, err
}

// FetchSegments returns a switch's table. The switch sends only the segments that are not in known.
func (c *Client) FetchSegments(ctx context.Context, hostID uint64, unregisteredAddress string, known []*flowtable.EntrySet) (
	response *protocol.DiagnosticResponse, installed SegmentMap, err error,
) {
	response, err = c.QuerySwitch(ctx, hostID, &protocol.DiagnosticRequest{
		Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE, KnownSegments: protocol.EncodeDigests(slices.Values(known)),
		TunnelAddress: unregisteredAddress,
	})
	if err != nil {
		return nil, nil, err
	}
	installed, err = response.DecodeSegments(known)
	return response, installed, err
}

// ListEntriesNotIn decodes the entries of segments that excluded lacks.
func (c *Client) ListEntriesNotIn(segments, excluded SegmentMap) ([]client.TableEntry, error) {
	entries := []client.TableEntry{}
	for _, networkID := range slices.Sorted(maps.Keys(segments)) {
		other := excluded[networkID]
		if other == nil {
			other = flowtable.NewEntrySet(networkID)
		}
		if other.Digest() == segments[networkID].Digest() {
			continue
		}
		networkName := c.getNetworkName(networkID)
		for entry := range segments[networkID].All() {
			key := entry.Key()
			if otherEntry, _ := other.Get(key); otherEntry == entry {
				continue
			}
			value, err := entry.Decode()
			if err != nil {
				return nil, err
			}
			entries = append(entries, client.TableEntry{
				NetworkID: networkID, Network: networkName, Kind: key.Kind.String(), ID: key.ID, Value: value,
			})
		}
	}
	return entries, nil
}

// getNetworkName returns "tenant/network", or "" for a deleted network.
func (c *Client) getNetworkName(networkID uint64) (name string) {
	c.replica.ReadLocal(func(state *intent.State) {
		if network := state.GetNetworkByID(networkID); network != nil {
			name = state.GetTenantByID(network.TenantID).Name + "/" + network.Name
		}
	})
	return name
}
