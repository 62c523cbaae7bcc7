package intent

import (
	"encoding/binary"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// History format 1 is a sequence of varints and strings. It keeps the first maxSummaryCount summaries of all tenants
// together, and only one bit of their origin. Its entries stay in the window after the level is raised.

func (h *history) appendFormat1Entry(entry *historyEntry) {
	if h.needsNewChunk(entry.version) {
		h.expireFormat1Chunks()
	}
	h.appendRecord(entry.version, func(data []byte) []byte { return h.encodeFormat1Entry(data, entry) })
}

func (h *history) expireFormat1Chunks() {
	for len(h.chunks) > 1 && h.windowSize-h.chunks[0].getSize() >= h.maxWindowSize {
		h.windowSize -= h.chunks[0].getSize()
		h.archive.setDiscardedVersion(h.chunks[1].firstVersion - 1)
		h.chunks = slices.Delete(h.chunks, 0, 1)
	}
}

func (h *history) encodeFormat1Entry(data []byte, entry *historyEntry) []byte {
	var tenantIDs []uint64
	for _, summary := range entry.summaries {
		if summary.tenantID != 0 {
			tenantIDs = append(tenantIDs, summary.tenantID)
		}
	}
	summaries := entry.summaries[:min(len(entry.summaries), maxSummaryCount)]
	data = appendNumbers(data, collection.SortUnique(tenantIDs))
	data = appendNumbers(data, entry.networkIDs)
	data = binary.AppendUvarint(data, uint64(entry.time.UnixMilli()))
	data = appendString(data, entry.actor.Name)
	data = h.appendSymbol(data, entry.actor.Role)
	data = binary.AppendUvarint(data, entry.actor.TenantID)
	data = binary.AppendUvarint(data, uint64(entry.operationCount))
	data = binary.AppendUvarint(data, uint64(len(summaries)))
	for _, summary := range summaries {
		tenantField := summary.tenantID << 1
		if summary.origin != storedpb.Origin_ORIGIN_OPERATION {
			tenantField |= 1
		}
		data = binary.AppendUvarint(data, tenantField)
		data = h.appendSymbol(data, summary.operationType)
		data = appendString(data, summary.tenantName)
		data = appendString(data, summary.name)
	}
	return data
}

func (h *history) appendSymbol(data []byte, symbol string) []byte {
	index := slices.Index(h.symbols, symbol)
	if index < 0 {
		index = len(h.symbols)
		h.symbols = append(h.symbols, symbol)
	}
	return binary.AppendUvarint(data, uint64(index))
}

func (h *history) readSymbol(reader *fieldReader) string {
	if index := reader.readNumber(); index < uint64(len(h.symbols)) {
		return h.symbols[index]
	}
	return ""
}

func (h *history) decodeFormat1Entry(data []byte) *storedpb.HistoryEntry {
	reader := &fieldReader{data: data}
	tenantIDs := reader.readNumbers(nil)
	entry := historyEntry{
		networkIDs:     reader.readNumbers(nil),
		time:           time.UnixMilli(int64(reader.readNumber())),
		actor:          Actor{Name: reader.readString(), Role: h.readSymbol(reader), TenantID: reader.readNumber()},
		operationCount: int(reader.readNumber()),
		// A tenant has a part even if none of its summaries was kept.
		scopes: collection.MapSlice(tenantIDs, func(tenantID uint64) tenantScope { return tenantScope{tenantID: tenantID} }),
	}
	for range reader.readLength() {
		entry.summaries = append(entry.summaries, h.readFormat1Summary(reader))
	}
	if reader.failed {
		return &storedpb.HistoryEntry{IsPartial: true}
	}
	message := entry.toMessage(newEntryBuilder(entry.summaries))
	message.IsPartial, message.WholeScope = true, &storedpb.Scope{NetworkIds: entry.networkIDs}
	for _, part := range message.Parts {
		if len(message.Parts) == 1 || (entry.actor.isTenant() && part.TenantId == entry.actor.TenantID) {
			part.OmittedCount = uint32(entry.operationCount - len(part.Summaries))
		}
	}
	return message
}

func (h *history) readFormat1Summary(reader *fieldReader) operationSummary {
	tenantField := reader.readNumber()
	summary := operationSummary{
		tenantID: tenantField >> 1, operationType: h.readSymbol(reader), tenantName: reader.readString(), name: reader.readString(),
	}
	if tenantField&1 != 0 {
		summary.origin = storedpb.Origin_ORIGIN_PEER_OPERATION
		if summary.operationType == client.OperationPeeringRequest {
			summary.origin = storedpb.Origin_ORIGIN_PEER_REQUEST
		}
	}
	return summary
}
