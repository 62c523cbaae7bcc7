package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// watchPollInterval makes the cost of a watch independent of the cluster's commit rate.
	watchPollInterval     = 50 * time.Millisecond
	watchProgressInterval = client.WatchProgressInterval
	// watchStalenessLimit ends the streams of a replica that has lost its quorum, so that clients change replica.
	watchStalenessLimit = 3 * time.Second
)

// A historyCursor reads the history in steps, each of which holds the state lock for a bounded time.
type historyCursor struct {
	server *server
	secret string
	query  intent.HistoryQuery
	// version is the latest version that the token could see at the last step.
	version uint64
	// atEnd is true if the last step left nothing to read.
	atEnd bool
}

func (s *server) newHistoryCursor(r *request) (*historyCursor, error) {
	cursor := &historyCursor{server: s, secret: r.getBearerToken(), query: intent.HistoryQuery{Tenant: r.getString(tenantParameter)}}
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
	return cursor, nil
}

// readEntries checks the token in each step, so a watch shows no version after the token's revocation.
func (c *historyCursor) readEntries(limit int) ([]client.HistoryEntry, error) {
	c.query.Limit = limit
	return readState(c.server, func(state *intent.State) ([]client.HistoryEntry, error) {
		actor, err := state.Authenticate(c.secret, wallclock.Now())
		if err != nil {
			return nil, err
		}
		entries, next, err := state.ListHistory(actor, c.query)
		c.version = state.GetVisibleVersion(actor)
		if c.query.Before != 0 {
			c.query.Before, c.atEnd = next, next == 0
		} else {
			c.query.After = max(c.query.After, next)
			c.atEnd = c.query.After >= c.version
		}
		return entries, err
	})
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
	for operationCount := 0; !cursor.atEnd && len(page.Items) < limit && operationCount < maxPageSize; {
		entries, err := cursor.readEntries(limit - len(page.Items))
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
		page.Next = strconv.FormatUint(cmp.Or(cursor.query.Before, cursor.query.After), 10)
	}
	return page, nil
}

// watchHistory ends the stream on any error after the first read. The client learns the cause when it resumes.
func (s *server) watchHistory(r *request) error {
	cursor, err := s.newHistoryCursor(r)
	if err != nil {
		return err
	}
	startVersion := cursor.query.After
	entries, err := cursor.readEntries(maxHistoryPageSize)
	if err != nil {
		return err
	}
	var lastWriteTime time.Time
	for ; err == nil; entries, err = cursor.readEntries(maxHistoryPageSize) {
		if len(entries) > 0 || time.Since(lastWriteTime) >= watchProgressInterval {
			lastWriteTime = time.Now()
			if r.writeWatchEvents(entries, max(startVersion, min(cursor.query.After, cursor.version))) != nil {
				break
			}
		}
		if cursor.atEnd && !s.waitForNextPoll(r) {
			break
		}
	}
	return nil
}

// waitForNextPoll reports whether the watch continues.
func (s *server) waitForNextPoll(r *request) bool {
	select {
	case <-r.Context().Done():
		return false
	case <-time.After(watchPollInterval):
		return time.Since(s.Replica.Consensus().GetConfirmedTime()) < watchStalenessLimit
	}
}

// writeWatchEvents writes one event per entry or, if there are none, a progress event.
func (r *request) writeWatchEvents(entries []client.HistoryEntry, progressVersion uint64) error {
	var events []client.WatchEvent
	for _, entry := range entries {
		events = append(events, client.WatchEvent{Version: entry.Version, Entry: &entry})
	}
	if len(events) == 0 {
		events = append(events, client.WatchEvent{Version: progressVersion})
	}
	r.extendWriteDeadline(watchProgressInterval)
	for _, event := range events {
		line, err := encodeJSON(event)
		if err != nil {
			return err
		}
		if _, err := r.writer.Write(line); err != nil {
			return err
		}
	}
	return http.NewResponseController(r.writer).Flush()
}
