package enforcement

import (
	"context"
	"time"

	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A replica that has loaded a snapshot knows only the changes that the history retains, but a host can be away for longer. So it
// fetches the older pending changes from a replica that has seen them, newest first. Release 0.3.0 ignores the request.

// pageRequestInterval separates the requests that no page has prompted.
const pageRequestInterval = 500 * time.Millisecond

// exchangePages has its own goroutine, because it waits for the index.
func (t *Tracker) exchangePages(ctx context.Context) {
	for ticks := time.Tick(pageRequestInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			t.requestPage(t.broadcastToVoters)
		case received := <-t.pageReports:
			t.handlePageReport(received.report, func(payload []byte) { t.transport.Send(received.replicaName, payload) })
		}
	}
}

func (t *Tracker) requestPage(send func(payload []byte)) {
	if version := t.index.GetMissingVersion(); version != 0 {
		history := t.history.Load()
		send((&Report{MissingVersion: version, AnchorVersion: history.Version(), AnchorHash: uint64(history.GetLastHash())}).encode())
	}
}

// handlePageReport takes a report whose anchor this replica has applied.
func (t *Tracker) handlePageReport(report *Report, sendReply func(payload []byte)) {
	if report.Page != nil {
		if page, isValid := decodePage(report.Page); isValid && t.index.MergePage(page) {
			t.requestPage(sendReply)
		}
	} else if page, isFound := t.index.ReadPage(report.MissingVersion); isFound {
		sendReply((&Report{Page: encodePage(page), AnchorVersion: report.AnchorVersion, AnchorHash: report.AnchorHash}).encode())
	}
}

func encodePage(page pending.Page) *ChangePage {
	return &ChangePage{After: page.After, Last: page.Last, Changes: collection.MapSlice(page.Changes, func(change pending.Change) *PendingChange {
		return &PendingChange{
			Version: change.Version, AgeMilliseconds: uint64(time.Since(change.CommitTime).Milliseconds()),
			NetworkIds: change.NetworkIDs, DepartureVersion: change.DepartureVersion,
			EarlierVersions: collection.MapSlice(change.EarlierVersions, func(earlier span.NetworkVersion) *EarlierVersion {
				return &EarlierVersion{NetworkId: earlier.NetworkID, Version: earlier.Version}
			}),
		}
	})}
}

// decodePage refuses versions that are out of the page's range or order.
func decodePage(encoded *ChangePage) (page pending.Page, isValid bool) {
	page = pending.Page{After: encoded.After, Last: encoded.Last}
	maxVersion := page.Last
	for _, change := range encoded.Changes {
		if change.Version <= page.After || change.Version > maxVersion {
			return page, false
		}
		maxVersion = change.Version - 1
		scope := span.Scope{Version: change.Version, NetworkIDs: collection.SortUnique(change.NetworkIds), DepartureVersion: change.DepartureVersion}
		for _, earlier := range change.EarlierVersions {
			scope.EarlierVersions = append(scope.EarlierVersions, span.NetworkVersion{NetworkID: earlier.NetworkId, Version: earlier.Version})
		}
		commitTime := time.Now().Add(-time.Duration(change.AgeMilliseconds) * time.Millisecond)
		page.Changes = append(page.Changes, pending.Change{Scope: scope, CommitTime: commitTime})
	}
	return page, true
}
