package api

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/platform/wallclock"
)

// A historyCursor reads the history in steps, each of which takes a bounded time.
type historyCursor struct {
	server *server
	// request is charged for the scans.
	request *request
	actor   intent.Actor
	query   intent.HistoryQuery
	// version is the latest version that the token could see at the last step.
	version uint64
	// atEnd is true if the last step left nothing to read.
	atEnd bool
	// noticeShare is the fraction of the last step's work that other tenants' peering requests caused.
	noticeShare float64
}

func (s *server) newHistoryCursor(r *request) (*historyCursor, error) {
	cursor := &historyCursor{server: s, request: r, actor: r.actor, query: intent.HistoryQuery{Tenant: r.getString(tenantParameter)}}
	var afterErr, beforeErr error
	cursor.query.After, afterErr = r.getVersion(afterVersionParameter)
	cursor.query.Before, beforeErr = r.getVersion(beforeParameter)
	switch err := cmp.Or(afterErr, beforeErr); {
	case err != nil:
		return nil, err
	case cursor.query.Before == 0 && r.query.Has(beforeParameter.name):
		return nil, newFieldProblem(beforeParameter.name, "invalid value 0, expected a positive version")
	case cursor.query.Before != 0 && cursor.query.After != 0:
		return nil, newFieldProblem(afterVersionParameter.name, "excludes the parameter %s", beforeParameter.name)
	}
	// The state is current, so a later version is of another history, and continuing after it would skip entries.
	return readState(s, func(state *intent.State) (*historyCursor, error) {
		if cursor.query.After > state.Version() {
			return nil, state.CheckVersionCommitted(cursor.query.After)
		}
		return cursor, nil
	})
}

// isAfterEntry reports whether the cursor ascends and selects the version after which it starts, as that of a further page does.
func (c historyCursor) isAfterEntry() bool {
	version := c.query.After
	if version == 0 {
		return false
	}
	c.query.After--
	entries, _ := c.readEntries(1) // An error gives no entry.
	return len(entries) > 0 && entries[0].Version == version
}

// readEntries advances the cursor. It checks the token in each step, so a watch shows no version after the token's revocation.
func (c *historyCursor) readEntries(limit int) (entries []client.HistoryEntry, err error) {
	c.query.Limit, c.query.Work, c.query.NoticeWork = limit, new(intent.Work), new(intent.Work)
	var scan *intent.HistoryScan
	var next uint64
	err = c.server.Replica.ReadHistory(func(state *intent.State) (_ func(history.Stored) error, err error) {
		if err = state.CheckToken(c.actor, wallclock.Now()); err == nil {
			scan, err = state.NewHistoryScan(c.actor, c.query)
		}
		return func(stored history.Stored) (err error) {
			entries, next, err = scan.ListEntries(stored)
			return err
		}, err
	})
	c.request.workCost += max(time.Duration(*c.query.Work)-time.Duration(len(entries))*costPerHistoryEntry, 0)
	c.noticeShare = float64(*c.query.NoticeWork) / float64(max(*c.query.Work, 1))
	if err != nil {
		return nil, err
	}
	c.version = scan.GetVisibleVersion()
	if c.query.Before != 0 {
		c.query.Before, c.atEnd = next, next == 0
	} else {
		c.query.After = max(c.query.After, next)
		c.atEnd = c.query.After >= c.version
	}
	return entries, nil
}

func (s *server) listHistory(r *request) (page client.Page[client.HistoryEntry], err error) {
	limit, err := r.getLimit(maxHistoryPageSize)
	if err != nil {
		return page, err
	}
	cursor, err := s.newHistoryCursor(r)
	if err != nil {
		return page, err
	}
	if err := s.beginWork(r, time.Duration(limit)*costPerHistoryEntry); err != nil {
		return page, err
	}
	for operationCount := 0; !cursor.atEnd && len(page.Items) < limit && operationCount < maxPageSize; {
		entries, err := cursor.readEntries(limit - len(page.Items))
		if cursor.query.After != 0 && err != nil && convertError(err).Code == string(intent.CodeNotFound) &&
			(len(page.Items) > 0 || cursor.isAfterEntry()) {
			cursor.atEnd, err = true, nil // A deleted tenant has no further entry.
		}
		if err != nil {
			return page, err
		}
		page.Items = append(page.Items, entries...)
		for _, entry := range entries {
			operationCount += len(entry.Operations)
		}
	}
	page.Version = cursor.version
	if !cursor.atEnd {
		page.Next = strconv.FormatUint(cmp.Or(cursor.query.Before, page.Items[len(page.Items)-1].Version), 10)
	}
	return page, nil
}

func (s *server) getVersion(r *request) (result client.Version, err error) {
	// memoryPerValueByte covers the decoded form of the stored values, and their JSON.
	const memoryPerValueByte = 7
	after, err := strconv.ParseUint(cmp.Or(r.getString(afterNameParameter), "0"), 10, 31)
	if err != nil {
		return result, newFieldProblem(afterNameParameter.name, "invalid value %.100q, expected the next value of a page", r.getString(afterNameParameter))
	}
	version, err := parseVersion("version", r.PathValue("version"))
	if err != nil {
		return result, err
	}
	if err := s.beginWork(r, costPerHistoryLookup); err != nil {
		return result, err
	}
	var read *intent.VersionRead
	err = s.Replica.ReadHistory(func(state *intent.State) (_ func(history.Stored) error, err error) {
		read, err = state.NewVersionRead(r.actor, version, r.getString(tenantParameter))
		return read.Load, err
	})
	if read != nil {
		r.workCost += time.Duration(read.StoredSize) * costPerResponseByte
	}
	if err != nil {
		return result, err
	}
	if size := int64(read.StoredSize + min(read.StoredSize, intent.MaxChangePageSize)*memoryPerValueByte); size > smallBodySize {
		s.finishWork(r, 0)
		if err := r.reserveMemory(size); err != nil {
			return result, err
		}
		if err := s.beginWork(r, time.Duration(read.GetWork())); err != nil {
			return result, err
		}
	}
	return read.Format(int(after), func(id uint64) (name string) {
		s.Replica.ReadLocal(func(state *intent.State) { name = state.FindName(id) })
		return name
	})
}

// loadStoredEntries prepares r for questions about the enforcement of versions. If the disk fails, an operator's old version awaits
// more hosts instead, whereas a tenant's would not be found.
func (s *server) loadStoredEntries(r *request, versions []uint64) error {
	const versionsPerStep = 8 // Each can have megabytes of values, which are read with it.
	r.storedEntries = intent.StoredEntries{}
	meter := newQueryMeter(r, 0)
	for chunk := range slices.Chunk(versions, versionsPerStep) {
		entries, err := s.Replica.LoadStoredEntries(r.actor, chunk)
		if err != nil && r.isFromTenant() {
			return err
		}
		var cost time.Duration
		for version, entry := range entries {
			r.storedEntries[version] = entry
			cost += costPerHistoryLookup + time.Duration(entry.StoredSize)*costPerResponseByte
		}
		meter.ChargeWork(r.Context(), cost)
	}
	return r.Context().Err()
}
