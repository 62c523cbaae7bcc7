package history

import (
	"encoding/binary"
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Format1Chunk is part of snapshot format 1, so no field may be renamed or added.
type Format1Chunk struct {
	FirstVersion uint64
	Offsets      []uint32
	Data         []byte
}

// History format 1 is a sequence of varints and strings. It keeps the first MaxSummaryCount summaries of all tenants
// together, and only one bit of their origin. Its entries stay in the window after the level is raised.

func (h *History) appendFormat1Entry(entry *Entry) {
	if h.needsNewChunk(format1, entry.Version) {
		h.expireFormat1Chunks()
	}
	h.appendRecord(entry.Version, func(data []byte) []byte { return h.encodeFormat1Entry(data, entry) })
}

func (h *History) expireFormat1Chunks() {
	for len(h.chunks) > 1 && h.windowSize-h.chunks[0].getSize() >= h.maxWindowSize {
		h.windowSize -= h.chunks[0].getSize()
		h.archive.setDiscardedVersion(h.chunks[1].firstVersion - 1)
		h.chunks = slices.Delete(h.chunks, 0, 1)
	}
}

func (h *History) encodeFormat1Entry(data []byte, entry *Entry) []byte {
	var tenantIDs []uint64
	for _, summary := range entry.Summaries {
		if summary.TenantID != 0 {
			tenantIDs = append(tenantIDs, summary.TenantID)
		}
	}
	summaries := entry.Summaries[:min(len(entry.Summaries), MaxSummaryCount)]
	data = record.AppendNumbers(data, collection.SortUnique(tenantIDs))
	data = record.AppendNumbers(data, entry.NetworkIDs)
	data = binary.AppendUvarint(data, uint64(entry.Time.UnixMilli()))
	data = record.AppendString(data, entry.Actor.Name)
	data = h.appendSymbol(data, entry.Actor.Role)
	data = binary.AppendUvarint(data, entry.Actor.TenantID)
	data = binary.AppendUvarint(data, uint64(entry.OperationCount))
	data = binary.AppendUvarint(data, uint64(len(summaries)))
	for _, summary := range summaries {
		tenantField := summary.TenantID << 1
		if summary.Origin != storedpb.Origin_ORIGIN_OPERATION {
			tenantField |= 1
		}
		data = binary.AppendUvarint(data, tenantField)
		data = h.appendSymbol(data, summary.OperationType)
		data = record.AppendString(data, summary.TenantName)
		data = record.AppendString(data, summary.Name)
	}
	return data
}

func (h *History) appendSymbol(data []byte, symbol string) []byte {
	index := slices.Index(h.symbols, symbol)
	if index < 0 {
		index = len(h.symbols)
		h.symbols = append(h.symbols, symbol)
	}
	return binary.AppendUvarint(data, uint64(index))
}

func (h *History) readSymbol(reader *record.FieldReader) string {
	if index := reader.ReadNumber(); index < uint64(len(h.symbols)) {
		return h.symbols[index]
	}
	return ""
}

func (h *History) decodeFormat1Entry(data []byte) *storedpb.HistoryEntry {
	reader := &record.FieldReader{Data: data}
	tenantIDs := reader.ReadNumbers(nil)
	entry := Entry{
		NetworkIDs:     reader.ReadNumbers(nil),
		Time:           time.UnixMilli(int64(reader.ReadNumber())),
		Actor:          record.Actor{Name: reader.ReadString(), Role: h.readSymbol(reader), TenantID: reader.ReadNumber()},
		OperationCount: int(reader.ReadNumber()),
		// A tenant has a part even if none of its summaries was kept.
		Scopes: collection.MapSlice(tenantIDs, func(tenantID uint64) TenantScope { return TenantScope{TenantID: tenantID} }),
	}
	for range reader.ReadLength() {
		entry.Summaries = append(entry.Summaries, h.readFormat1Summary(reader))
	}
	if reader.Failed {
		return &storedpb.HistoryEntry{IsPartial: true}
	}
	message := entry.toMessage(NewEntryBuilder(entry.Summaries))
	message.IsPartial, message.WholeScope = true, &storedpb.Scope{NetworkIds: entry.NetworkIDs}
	for _, part := range message.Parts {
		if len(message.Parts) == 1 || (entry.Actor.IsTenant() && part.TenantId == entry.Actor.TenantID) {
			part.OmittedCount = uint32(entry.OperationCount - len(part.Summaries))
		}
	}
	return message
}

func (h *History) readFormat1Summary(reader *record.FieldReader) Summary {
	tenantField := reader.ReadNumber()
	summary := Summary{
		TenantID: tenantField >> 1, OperationType: h.readSymbol(reader), TenantName: reader.ReadString(), Name: reader.ReadString(),
	}
	if tenantField&1 != 0 {
		summary.Origin = storedpb.Origin_ORIGIN_PEER_OPERATION
		if summary.OperationType == apitypes.OperationPeeringRequest {
			summary.Origin = storedpb.Origin_ORIGIN_PEER_REQUEST
		}
	}
	return summary
}

// LeaveFormat1 makes later entries use format 2.
func (h *History) LeaveFormat1() { h.format = format2 }

// CaptureFormat1 returns the parts of h that snapshot format 1 stores, which later appends do not change.
func (h *History) CaptureFormat1() (symbols []string, chunks []Format1Chunk) {
	return h.symbols, collection.MapSlice(h.chunks, func(chunk chunk) Format1Chunk {
		return Format1Chunk{FirstVersion: chunk.firstVersion, Offsets: chunk.offsets, Data: chunk.data}
	})
}

// LoadFormat1Chunk adds one of the chunks of CaptureFormat1.
func (h *History) LoadFormat1Chunk(symbols []string, stored Format1Chunk) error {
	if len(h.chunks) == 0 {
		h.symbols = symbols
		h.archive.setDiscardedVersion(stored.FirstVersion - 1)
	}
	return h.loadChunk(chunk{format1, stored.FirstVersion, stored.Offsets, stored.Data})
}
