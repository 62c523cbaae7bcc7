package intent

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/wire/flowtable"
)

// appendVersionHash adds the version that the transaction has just committed to the hash chain.
func (t *transaction) appendVersionHash() {
	if !t.HasLevel(Level2) {
		t.hashChain = hashchain.New(t.version)
		return
	}
	var buffer [256]byte
	input := binary.BigEndian.AppendUint64(buffer[:0], uint64(t.hashChain.GetLastHash()))
	input = appendHashedEntry(input, t.command)
	input = appendHashedResults(input, t.State, t.change)
	if t.HasLevel(Level4) {
		t.hashChain.RecordTime(hashchain.Checkpoint{Version: t.version, UnixSeconds: t.command.Time.Unix()})
	}
	t.hashChain.Append(t.version, binary.BigEndian.AppendUint64(input, t.recordHash))
}

// The hashed bytes are a format that replicas of different builds must agree on. They consist of logged bytes
// and integers only, never of text that the standard library formats.

func appendHashedEntry(input []byte, command *Command) []byte {
	body, _ := command.encodeBody() // It cannot fail for a command from the log, which keeps its encoded body.
	input = record.AppendNumbers(input, []uint64{command.Actor.TokenID, uint64(command.Time.UnixMilli()), xxh3.Hash(body)})
	return record.AppendString(input, command.IdempotencyKey)
}

// appendHashedResults covers what Apply decides beyond the entry: the written records, spans and allocations.
func appendHashedResults(input []byte, state *State, change *Change) []byte {
	input = record.AppendNumbers(input, []uint64{change.Version, state.metadata.LastID})
	input = record.AppendNumbers(input, change.HostIDs)
	hostCount := 0
	for _, network := range change.Networks {
		hostCount += len(network.JoinedHostIDs) + len(network.LeftHostIDs)
	}
	input = slices.Grow(input, hostCount*binary.MaxVarintLen16)
	for _, network := range change.Networks {
		input = binary.AppendUvarint(input, network.NetworkID)
		for _, kind := range [...]flowtable.Kind{flowtable.KindPort, flowtable.KindRule, flowtable.KindPeer} {
			keys := network.selectEntries(kind)
			input = binary.AppendUvarint(input, uint64(len(keys)))
			for _, key := range keys {
				input = binary.AppendUvarint(input, key.ID)
			}
		}
		input = record.AppendNumbers(record.AppendNumbers(input, network.JoinedHostIDs), network.LeftHostIDs)
		for _, key := range network.Entries {
			if key.Kind > flowtable.KindRule { // From Level4.
				input = binary.AppendUvarint(append(input, byte(key.Kind)), key.ID)
			}
		}
	}
	return input
}

// hashRecords covers the old and new values of the written records, and below Level4 only the addresses of ports.
// It requires mergeWrites and encodedValues.
func (t *transaction) hashRecords() uint64 {
	if t.HasLevel(Level4) {
		return xxh3.Hash(t.encodedValues)
	}
	input := make([]byte, 0, 64)
	for _, write := range t.writes {
		if port, _ := write.next.(*Port); port != nil {
			input = append(input, port.MAC[:]...)
			for _, address := range port.Addresses {
				input = record.AppendAddress(input, address)
			}
		}
	}
	return xxh3.Hash(input)
}
