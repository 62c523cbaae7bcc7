package intent

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"norvale.example/fabric/client"
)

const (
	// maxHistorySize is the retention in bytes. A transaction of one operation takes about 50.
	maxHistorySize   = 48 << 20
	historyChunkSize = 128 << 10
	// maxSummaryCount bounds the operations that one history entry lists.
	maxSummaryCount = 1000
)

type operationSummary struct {
	operationType    string
	tenantID         uint64
	tenantName, name string
	// isSideEffect marks the change that another tenant's operation made to a peering of this tenant. It is
	// listed only in this tenant's history.
	isSideEffect bool
}

type historyEntry struct {
	version               uint64
	tenantIDs, networkIDs []uint64
	time                  time.Time
	actor                 Actor
	operationCount        int
	summaries             []operationSummary
}

// A historyChunk holds the encoded entries of consecutive versions. It is append-only, so a snapshot
// shares its arrays, and it has no pointers for the garbage collector to follow. Its field names are part
// of the snapshot format.
type historyChunk struct {
	FirstVersion uint64
	Offsets      []uint32
	Data         []byte
}

func (c *historyChunk) getSize() int { return len(c.Data) + 4*len(c.Offsets) }

func (c *historyChunk) getEndVersion() uint64 { return c.FirstVersion + uint64(len(c.Offsets)) }

func (c *historyChunk) getRecord(version uint64) historyRecord {
	return c.Data[c.Offsets[version-c.FirstVersion]:]
}

// A history holds the most recent entries in version order.
type history struct {
	chunks  []historyChunk
	symbols []string // Operation types and roles; entries store indexes into it. Append-only.
}

func (h *history) appendSymbol(data []byte, symbol string) []byte {
	index := slices.Index(h.symbols, symbol)
	if index < 0 {
		index = len(h.symbols)
		h.symbols = append(h.symbols, symbol)
	}
	return binary.AppendUvarint(data, uint64(index))
}

func (h *history) appendEntry(entry *historyEntry) {
	chunk := h.prepareChunk(entry.version)
	chunk.Offsets = append(chunk.Offsets, uint32(len(chunk.Data)))
	data := appendNumbers(chunk.Data, entry.tenantIDs)
	data = appendNumbers(data, entry.networkIDs)
	data = binary.AppendUvarint(data, uint64(entry.time.UnixMilli()))
	data = appendString(data, entry.actor.Name)
	data = h.appendSymbol(data, entry.actor.Role)
	data = binary.AppendUvarint(data, entry.actor.TenantID)
	data = binary.AppendUvarint(data, uint64(entry.operationCount))
	data = binary.AppendUvarint(data, uint64(len(entry.summaries)))
	for _, summary := range entry.summaries {
		tenantField := summary.tenantID << 1
		if summary.isSideEffect {
			tenantField |= 1
		}
		data = binary.AppendUvarint(data, tenantField)
		data = h.appendSymbol(data, summary.operationType)
		data = appendString(data, summary.tenantName)
		data = appendString(data, summary.name)
	}
	chunk.Data = data
}

// prepareChunk returns the chunk for the next entry. Starting a chunk expires those beyond the retention.
func (h *history) prepareChunk(version uint64) *historyChunk {
	const typicalEntryLimit = 512 // Leaves room for the last entry, so that Data is rarely reallocated.
	if count := len(h.chunks); count > 0 {
		if last := &h.chunks[count-1]; last.getEndVersion() == version && len(last.Data) < historyChunkSize-typicalEntryLimit {
			return last
		}
	}
	firstRetained := len(h.chunks)
	for size := 0; firstRetained > 0 && size < maxHistorySize; firstRetained-- {
		size += h.chunks[firstRetained-1].getSize()
	}
	h.chunks = append(slices.Delete(h.chunks, 0, firstRetained),
		historyChunk{FirstVersion: version, Data: make([]byte, 0, historyChunkSize)})
	return &h.chunks[len(h.chunks)-1]
}

func (h *history) findRecord(version uint64) (historyRecord, bool) {
	index := sort.Search(len(h.chunks), func(index int) bool { return h.chunks[index].getEndVersion() > version })
	if index == len(h.chunks) || h.chunks[index].FirstVersion > version {
		return nil, false
	}
	return h.chunks[index].getRecord(version), true
}

// A historyRecord starts with one encoded historyEntry.
type historyRecord []byte

func (r historyRecord) hasTenant(tenantID uint64) bool {
	reader := fieldReader{data: r}
	return slices.Contains(reader.readNumbers(make([]uint64, 0, 8)), tenantID)
}

func (r historyRecord) listNetworkIDs() []uint64 {
	reader := fieldReader{data: r}
	tenantIDs := reader.readNumbers(make([]uint64, 0, 4))
	return reader.readNumbers(tenantIDs[:0])
}

// decodeEntry returns a record as viewer may see it. A nonzero tenantID selects that tenant's operations.
func (h *history) decodeEntry(version uint64, record historyRecord, viewer Actor, tenantID uint64) client.HistoryEntry {
	reader := fieldReader{data: record}
	tenantIDs := reader.readNumbers(nil)
	reader.readNumbers(nil)
	entry := client.HistoryEntry{
		Version:    version,
		Time:       time.UnixMilli(int64(reader.readNumber())).UTC(),
		Actor:      reader.readString(),
		Operations: []client.OperationSummary{},
	}
	actorRole, actorTenantID := h.symbols[reader.readNumber()], reader.readNumber()
	if viewer.isTenant() && viewer.TenantID != actorTenantID {
		entry.Actor = actorRole
	}
	entry.OperationCount = int(reader.readNumber())
	summaryCount := reader.readLength()
	for range summaryCount {
		tenantField := reader.readNumber()
		summary := client.OperationSummary{Type: h.symbols[reader.readNumber()], Tenant: reader.readString(), Name: reader.readString()}
		if (tenantID == 0 && tenantField&1 == 0) || (tenantID != 0 && tenantField>>1 == tenantID) {
			entry.Operations = append(entry.Operations, summary)
		}
	}
	if tenantID != 0 && (len(tenantIDs) > 1 || len(entry.Operations) < summaryCount) {
		entry.OperationCount = len(entry.Operations) // The total includes operations of others.
	}
	return entry
}
