package pending

import (
	"slices"

	"norvale.example/fabric/internal/controller/intent/span"
)

// A Baseline describes the state of a snapshot.
type Baseline struct {
	Version uint64
	Hosts   []Host
	// Spans must not change before the index has loaded them.
	Spans []span.Span
	// ListChanges returns, in ascending order, every version above CompleteAfter that names a span, and any earlier ones. It may be nil.
	ListChanges   func() []Change
	CompleteAfter uint64
}

// LoadBaseline replaces everything that AddChanges has passed to the index. The applied versions and the waits remain.
func (x *Index) LoadBaseline(baseline Baseline) {
	x.enqueueUpdate(func() { x.applyBaseline(baseline) })
}

func (x *Index) applyBaseline(baseline Baseline) {
	for h := range x.hosts.iterateHosts {
		h.isRemoved.Store(h.isRegistered || h.isRemoved.Load()) // Until the baseline registers it.
		h.isRegistered, h.networkIDs = false, nil
		for h.firstBlockedScan != nil {
			h.firstBlockedScan.setBlocker(nil)
		}
	}
	x.version, x.spanTable, x.readyScans = baseline.Version, newSpanTable(), nil
	x.baselineCount++
	x.changeLog = changeLog{completeAfter: baseline.CompleteAfter}
	for _, registration := range baseline.Hosts {
		x.updateHost(registration, baseline.Version)
	}
	for _, loaded := range baseline.Spans {
		x.loadSpan(loaded)
	}
	if baseline.ListChanges != nil {
		var networks []*network
		for _, change := range baseline.ListChanges() {
			networks = x.logChange(&change, networks[:0])
		}
	}
	for w := range x.waiters {
		if x.startWaiter(w) {
			w.finish()
		}
	}
}

func (x *Index) loadSpan(loaded span.Span) {
	intervals := make([]interval, 0, loaded.CountIntervals())
	for _, member := range loaded.Members {
		intervals = append(intervals, interval{x.hosts.getOrAddHost(member.HostID), member.JoinedAt, span.OpenEnd})
	}
	n := x.getOrAddNetwork(loaded.NetworkID)
	for _, closed := range loaded.Closed {
		if h := x.hosts.getOrAddHost(closed.HostID); h.isRegistered {
			intervals = append(intervals, interval{h, closed.JoinedAt, closed.LeftAt})
		}
		x.withClosedIntervals[n] = struct{}{}
	}
	if len(loaded.Closed) > 0 {
		slices.SortFunc(intervals, compareIntervals)
	}
	x.addIntervals(n, intervals...)
}

// A Page has every change above After and up to Last that its index does not know to be enforced, in descending order.
type Page struct {
	After, Last uint64
	Changes     []Change
}

// maxPageSize bounds the size of a page's changes, beyond the first, as the logs count it.
const maxPageSize = 512 << 10

// GetMissingVersion returns the highest version whose enforcement the index may not know, if it has room for more changes, or else 0.
func (x *Index) GetMissingVersion() uint64 {
	defer x.lockCurrent()()
	if x.isThinned || x.logSize > x.config.MaxLogSize/2 {
		return 0
	}
	return x.completeAfter
}

// ReadPage returns the page that ends at the result of GetMissingVersion on another replica, if this index has a part of it.
func (x *Index) ReadPage(last uint64) (page Page, isFound bool) {
	defer x.lockCurrent()()
	page, size := Page{After: x.completeAfter, Last: last}, 0
	x.changes.Descend(last, func(version uint64, c *change) bool {
		if version <= x.completeAfter || size >= maxPageSize {
			page.After = max(page.After, version)
			return false
		}
		page.Changes = append(page.Changes, Change{Scope: c.getScope(version), CommitTime: x.startTime.Add(c.commitTime)})
		size += c.getSize()
		return true
	})
	return page, page.After < last && last <= x.version
}

// MergePage adds a page of the same history. It reports whether the page was the next that the index lacked.
func (x *Index) MergePage(page Page) (isMerged bool) {
	defer x.lockCurrent()()
	if x.isThinned || page.Last != x.completeAfter || page.After >= page.Last {
		return false
	}
	x.completeAfter = page.After
	unsorted := map[*network]struct{}{}
	for index := range page.Changes {
		for _, n := range x.logChange(&page.Changes[index], nil) {
			unsorted[n] = struct{}{}
		}
	}
	for n := range unsorted {
		slices.Sort(n.versions)
	}
	x.runReadyScans()
	return true
}
