package api

import (
	"cmp"
	"strconv"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

// A historyCursor reads the history in steps, each of which holds the state lock for a bounded time.
type historyCursor struct {
	server *server
	// accountName is charged for the scans.
	accountName *request
	actor       intent.Actor
	query       intent.HistoryQuery
	// version is the latest version that the token could see at the last step.
	version uint64
	// atEnd is true if the last step left nothing to read.
	atEnd bool
	// noticeShare is the fraction of the last step's work that other tenants' peering requests caused.
	noticeShare float64
}

func (s *server) newHistoryCursor(r *request) (*historyCursor, error) {
	cursor := &historyCursor{server: s, accountName: r, actor: r.actor, query: intent.HistoryQuery{Tenant: r.getString(tenantParameter)}}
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

// readEntries checks the token in each step, so a watch shows no version after the token's revocation.
func (c *historyCursor) readEntries(limit int) (entries []client.HistoryEntry, err error) {
	c.query.Limit = limit
	var readFork func()
	c.server.Replica.ReadLocal(func(state *intent.State) {
		actor := c.actor
		if err = state.CheckToken(actor, wallclock.Now()); err != nil {
			return
		}
		// A tenant reads a fork, so that decoding its large entries does not delay the applier. An idle watch needs none.
		if state.GetVisibleVersion(actor) > c.query.After {
			if fork := state.ForkHistory(actor); fork != nil {
				readFork = func() { entries, err = c.listEntries(fork, actor) }
				return
			}
		}
		entries, err = c.listEntries(state, actor)
	})
	if readFork != nil {
		readFork()
	}
	return entries, err
}

// listEntries advances the cursor.
func (c *historyCursor) listEntries(state *intent.State, actor intent.Actor) ([]client.HistoryEntry, error) {
	c.query.Work, c.query.NoticeWork = new(intent.Work), new(intent.Work)
	entries, next, err := state.ListHistory(actor, c.query)
	c.accountName.workCost += max(time.Duration(*c.query.Work)-time.Duration(len(entries))*costPerHistoryEntry, 0)
	c.noticeShare = float64(*c.query.NoticeWork) / float64(max(*c.query.Work, 1))
	c.version = state.GetVisibleVersion(actor)
	if c.query.Before != 0 {
		c.query.Before, c.atEnd = next, next == 0
	} else {
		c.query.After = max(c.query.After, next)
		c.atEnd = c.query.After >= c.version
	}
	return entries, err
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
