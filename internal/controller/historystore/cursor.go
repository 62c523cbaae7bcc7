package historystore

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/pebbleguard"
)

// A cursor reads one consistent view of a database. After an error it returns zero values.
type cursor struct {
	points *pebble.Iterator // Every other iterator is its clone, and so has its view.
	err    error
}

func newCursor(db *pebble.DB) *cursor {
	points, err := db.NewIter(nil)
	return &cursor{points, err}
}

func (c *cursor) close() {
	if c.points != nil {
		_ = c.points.Close() // It repeats the error of the last operation.
		c.points = nil
	}
}

func (c *cursor) setError(err error) { c.err = cmp.Or(c.err, err) }

// findValue returns nil if key does not exist. The result is valid until the next call.
func (c *cursor) findValue(key []byte) []byte {
	if c.err != nil {
		return nil
	}
	if !c.points.SeekGE(key) || !bytes.Equal(c.points.Key(), key) {
		c.setError(c.points.Error())
		return nil
	}
	value, err := c.points.ValueAndErr()
	c.setError(err)
	return value
}

func (c *cursor) decodeValue(value []byte, message interface{ UnmarshalVT([]byte) error }) {
	if err := message.UnmarshalVT(value); err != nil {
		c.setError(fmt.Errorf("%w: %w", pebbleguard.ErrInconsistent, err))
	}
}

// iterateKeys yields the keys from lower up to, but excluding, upper. A key and its value are valid until the next.
func (c *cursor) iterateKeys(lower, upper []byte, isDescending bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if c.err != nil || bytes.Compare(lower, upper) >= 0 {
			return
		}
		iterator, err := c.points.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lower, UpperBound: upper}})
		if c.setError(err); err != nil {
			return
		}
		defer func() { c.setError(iterator.Close()) }()
		seekStart, advance := iterator.First, iterator.Next
		if isDescending {
			seekStart, advance = iterator.Last, iterator.Prev
		}
		for isValid := seekStart(); isValid; isValid = advance() {
			value, err := iterator.ValueAndErr()
			if c.setError(err); c.err != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

// iterateFragments yields the fragments and markers of the versions between after and before, both excluded.
func (c *cursor) iterateFragments(after, before uint64, isDescending bool) iter.Seq[*storedpb.StoredFragment] {
	return func(yield func(*storedpb.StoredFragment) bool) {
		for _, value := range c.iterateKeys(newKey(prefixFragment, after+1), newKey(prefixFragment, before), isDescending) {
			fragment := new(storedpb.StoredFragment)
			if c.decodeValue(value, fragment); c.err != nil || !yield(fragment) {
				return
			}
		}
	}
}

// iterateTenantFragments is iterateFragments for the two owners of a tenant, without markers.
func (c *cursor) iterateTenantFragments(tenantID, after, before uint64, isDescending bool) iter.Seq[*storedpb.StoredFragment] {
	iterateVersions := func(owner uint64) iter.Seq[uint64] {
		return func(yield func(uint64) bool) {
			for key := range c.iterateKeys(newKey(prefixOwner, owner, after+1), newKey(prefixOwner, owner, before), isDescending) {
				if !yield(getTrailingNumber(key, 0)) {
					return
				}
			}
		}
	}
	return func(yield func(*storedpb.StoredFragment) bool) {
		yieldFragment := func(version, owner uint64) bool {
			fragment := new(storedpb.StoredFragment)
			if c.decodeValue(c.findValue(newKey(prefixFragment, version, owner)), fragment); isMarker(fragment) {
				c.setError(fmt.Errorf("%w: version %d lacks the fragment of owner %d", pebbleguard.ErrInconsistent, version, owner))
			}
			return c.err == nil && yield(fragment)
		}
		tenantOwner, requestOwner := history.GetTenantOwner(tenantID), history.GetRequestOwner(tenantID)
		pullRequest, stop := iter.Pull(iterateVersions(requestOwner))
		defer stop()
		requestVersion, hasRequest := pullRequest()
		for version := range iterateVersions(tenantOwner) {
			for ; hasRequest && (requestVersion < version) != isDescending; requestVersion, hasRequest = pullRequest() {
				if !yieldFragment(requestVersion, requestOwner) {
					return
				}
			}
			if !yieldFragment(version, tenantOwner) {
				return
			}
		}
		for hasRequest && yieldFragment(requestVersion, requestOwner) {
			requestVersion, hasRequest = pullRequest()
		}
	}
}

// GetBounds implements history.Stored.
func (c *cursor) GetBounds() *storedpb.HistoryBounds {
	bounds := new(storedpb.HistoryBounds)
	c.decodeValue(c.findValue(newKey(prefixBounds)), bounds)
	return bounds
}

// GetOwnerExpiredVersion implements history.Stored.
func (c *cursor) GetOwnerExpiredVersion(owner uint64) uint64 {
	return getTrailingNumber(c.findValue(newKey(prefixExpiry, owner)), 0)
}

// HasDeletion implements history.Stored.
func (c *cursor) HasDeletion(tenantName []byte, after uint64) bool {
	for range c.iterateKeys(newDeletionKey(tenantName, after+1), newDeletionKey(tenantName, math.MaxUint64), false) {
		return true
	}
	return false
}

// IterateVersions implements history.Stored.
func (c *cursor) IterateVersions(query history.Range, tenantID uint64) iter.Seq[[]*storedpb.StoredFragment] {
	after, before, isDescending := query.After, uint64(math.MaxUint64), query.Before != 0
	if isDescending {
		after, before = 0, query.Before
	}
	source := c.iterateFragments(after, before, isDescending)
	if tenantID != 0 {
		source = c.iterateTenantFragments(tenantID, after, before, isDescending)
	}
	return func(yield func([]*storedpb.StoredFragment) bool) {
		var fragments []*storedpb.StoredFragment
		yieldVersion := func() bool {
			slices.SortFunc(fragments, func(a, b *storedpb.StoredFragment) int { return cmp.Compare(a.Owner, b.Owner) })
			return yield(fragments)
		}
		for fragment := range source {
			if len(fragments) > 0 && fragments[0].Version != fragment.Version {
				if !yieldVersion() {
					return
				}
				fragments = fragments[:0]
			}
			fragments = append(fragments, fragment)
		}
		if len(fragments) > 0 && c.err == nil {
			yieldVersion()
		}
	}
}
