package usagestore

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"norvale.example/fabric/internal/controller/pebbleguard"
	"norvale.example/fabric/internal/wire/protocol"
)

// These bound a page of a Response.
const maxDigestCount, maxRecordCount = 1000, 4000

// A cursor reads one state of the database, which is empty if iterator is nil. After an error it reads zeros.
type cursor struct {
	iterator *pebble.Iterator
	err      error
}

// newCursor accepts a nil database.
func newCursor(database *pebble.DB) (c *cursor) {
	if c = new(cursor); database != nil {
		c.iterator, c.err = database.NewIter(nil)
	}
	return c
}

func (c *cursor) close() error {
	if c.iterator == nil {
		return c.err
	}
	return cmp.Or(c.err, c.iterator.Close())
}

// scan calls visit for each key from first up to, but excluding, end, until it returns false. visit may call decodeValue.
func (c *cursor) scan(first, end []byte, visit func(key []byte) bool) {
	if c.iterator == nil || c.err != nil {
		return
	}
	for isValid := c.iterator.SeekGE(first); isValid && bytes.Compare(c.iterator.Key(), end) < 0 && visit(c.iterator.Key()); {
		isValid = c.iterator.Next()
	}
	c.err = cmp.Or(c.err, c.iterator.Error())
}

func (c *cursor) decodeValue(numbers []uint64) {
	value, err := c.iterator.ValueAndErr()
	if err == nil {
		err = decodeNumbers(value, numbers)
	}
	c.err = cmp.Or(c.err, err)
}

// readValue leaves numbers unchanged if key is absent.
func (c *cursor) readValue(key []byte, numbers []uint64) {
	c.scan(key, []byte{math.MaxUint8}, func(found []byte) bool {
		if bytes.Equal(found, key) {
			c.decodeValue(numbers)
		}
		return false
	})
}

func compareRecords(a, b *protocol.UsageRecord) int {
	return cmp.Or(cmp.Compare(a.TenantId, b.TenantId), cmp.Compare(a.PortId, b.PortId), cmp.Compare(a.CounterId, b.CounterId))
}

// mergeDuplicates returns new records in the order of their keys, so that the reads move forward.
func mergeDuplicates(records []*protocol.UsageRecord) (merged []*protocol.UsageRecord) {
	for _, record := range slices.SortedFunc(slices.Values(records), compareRecords) {
		if last := len(merged) - 1; last >= 0 && compareRecords(merged[last], record) == 0 {
			merged[last] = GetBytes(merged[last]).Merge(GetBytes(record)).ToRecord(record.TenantId, record.PortId, record.CounterId)
		} else {
			merged = append(merged, record)
		}
	}
	return merged
}

// applyWrites syncs the records and floors of request.
func applyWrites(guard *pebbleguard.Guard, database *pebble.DB, request *Request, now time.Time) error {
	batch, records, others := database.NewBatch(), newCursor(database), newCursor(database)
	defer batch.Close()
	for remaining := mergeDuplicates(request.Records); len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].TenantId == remaining[0].TenantId {
			count++
		}
		if increase, digestChange := mergeRecords(batch, records, remaining[:count]); increase != (Bytes{}) {
			updateSummary(batch, others, remaining[0].TenantId, increase, digestChange, now)
		}
		remaining = remaining[count:]
	}
	for _, floor := range mergeDuplicates(request.Floors) {
		var stored Bytes
		key := newKey(prefixFloor, floor.TenantId, floor.PortId)
		others.readValue(key, stored[:])
		if merged := stored.Merge(GetBytes(floor)); merged != stored {
			setNumbers(batch, key, merged[:]...)
		}
	}
	if err := errors.Join(records.close(), others.close()); err != nil || batch.Empty() {
		return err
	}
	return guard.CommitBatch(batch)
}

func setNumbers(batch *pebble.Batch, key []byte, numbers ...uint64) {
	_ = batch.Set(key, encodeNumbers(numbers...), nil) // Only an indexed batch can fail.
}

func mergeRecords(batch *pebble.Batch, reader *cursor, records []*protocol.UsageRecord) (increase Bytes, digestChange uint64) {
	for _, record := range records {
		var stored Bytes
		key := newRecordKey(record)
		reader.readValue(key, stored[:])
		if merged := stored.Merge(GetBytes(record)); merged != stored {
			setNumbers(batch, key, merged[:]...)
			increase = increase.add(merged.subtract(stored))
			digestChange += hashRecord(key, merged) - hashRecord(key, stored)
		}
	}
	return increase, digestChange
}

func updateSummary(batch *pebble.Batch, reader *cursor, tenantID uint64, increase Bytes, digestChange uint64, now time.Time) {
	var summary tenantSummary
	key := newKey(prefixTenant, tenantID)
	reader.readValue(key, summary[:])
	changeTime := max(summary[changeTimeIndex], uint64(now.Unix()))
	writeSamples(batch, tenantID, &summary, changeTime)
	sum := summary.getSum().add(increase)
	setNumbers(batch, key, sum[0], sum[1], sum[2], summary[digestIndex]+digestChange, changeTime)
}

// readTotal returns the sum of the records of a port, or with portID 0 of a tenant, and at least its floor.
func (c *cursor) readTotal(tenantID, portID uint64) (total Bytes) {
	if portID == 0 {
		var summary tenantSummary
		c.readValue(newKey(prefixTenant, tenantID), summary[:])
		total = summary.getSum()
	} else {
		c.scan(newKey(prefixRecord, tenantID, portID), newKey(prefixRecord, tenantID, portID+1), func([]byte) bool {
			var value Bytes
			c.decodeValue(value[:])
			total = total.add(value)
			return true
		})
	}
	var floor Bytes
	c.readValue(newKey(prefixFloor, tenantID, portID), floor[:])
	return total.Merge(floor)
}

// listDigests returns at most limit tenants.
func (c *cursor) listDigests(afterTenantID uint64, limit int) (digests []*TenantDigest, hasMore bool) {
	c.scan(append(newKey(prefixTenant, afterTenantID), 0), newKey(prefixTenant+1), func(key []byte) bool {
		if hasMore = len(digests) == limit; !hasMore {
			var summary tenantSummary
			c.decodeValue(summary[:])
			digests = append(digests, &TenantDigest{TenantId: getKeyID(key, 0), Digest: summary[digestIndex]})
		}
		return !hasMore
	})
	return digests, hasMore
}

// listRecords accepts a nil after.
func (c *cursor) listRecords(tenantIDs []uint64, after *protocol.UsageRecord) (records []*protocol.UsageRecord, hasMore bool) {
	for _, tenantID := range tenantIDs {
		first := newKey(prefixRecord, tenantID)
		if tenantID < after.GetTenantId() {
			continue
		} else if tenantID == after.GetTenantId() {
			first = append(newRecordKey(after), 0)
		}
		if c.appendRecords(&records, first, newKey(prefixRecord, tenantID+1)) {
			return records, true
		}
	}
	return records, false
}

// appendRecords fills records up to maxRecordCount from a range of keys.
func (c *cursor) appendRecords(records *[]*protocol.UsageRecord, first, end []byte) (hasMore bool) {
	c.scan(first, end, func(key []byte) bool {
		if hasMore = len(*records) == maxRecordCount; !hasMore {
			var value Bytes
			c.decodeValue(value[:])
			*records = append(*records, value.ToRecord(getKeyID(key, 0), getKeyID(key, 1), getKeyID(key, 2)))
		}
		return !hasMore
	})
	return hasMore
}

func (c *cursor) listPortIDs(tenantID, afterPortID uint64, limit int) (portIDs []uint64, hasMore bool) {
	c.scan(newKey(prefixRecord, tenantID, afterPortID), newKey(prefixRecord, tenantID+1), func(key []byte) bool {
		if portID := getKeyID(key, 1); portID != afterPortID {
			if hasMore = len(portIDs) == limit; !hasMore {
				portIDs, afterPortID = append(portIDs, portID), portID
			}
		}
		return !hasMore
	})
	return portIDs, hasMore
}

func (c *cursor) answerReads(request *Request) *Response {
	response := new(Response)
	for _, ids := range request.Totals {
		response.Totals = append(response.Totals, c.readTotal(ids.TenantId, ids.PortId).ToRecord(ids.TenantId, ids.PortId, 0))
	}
	if request.DigestsAfter != nil {
		response.Digests, response.HasMore = c.listDigests(*request.DigestsAfter, maxDigestCount)
	} else {
		response.Records, response.HasMore = c.listRecords(request.RecordTenantIds, request.RecordsAfter)
	}
	return response
}
