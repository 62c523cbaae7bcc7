package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client/internal/transport"
)

const defaultHistoryLimit = 1000

// HistoryOptions selects history entries.
type HistoryOptions struct {
	// After selects the versions above it. 0 selects from the oldest retained version.
	After uint64
	// Before, if not 0, makes ListHistory return the versions below it, newest first. Watch ignores it.
	Before uint64
	// Tenant selects the entries of one tenant.
	Tenant string
	// Limit is the most entries that ListHistory returns. 0 selects the maximum, 1,000. Watch ignores it.
	Limit int
}

func newHistoryRequest(resource string, options HistoryOptions) transport.Request {
	r := transport.Request{Path: transport.BuildPath(resource)}
	r.SetParameter("after", strconv.FormatUint(options.After, 10))
	r.SetParameter("tenant", options.Tenant)
	return r
}

// ListHistory returns the first history entries that match options.
func (c *Client) ListHistory(ctx context.Context, options HistoryOptions) ([]HistoryEntry, error) {
	r, cursorName := newHistoryRequest("history", options), "after"
	if options.Before != 0 {
		cursorName = "before"
		r.SetParameter(cursorName, strconv.FormatUint(options.Before, 10))
	}
	if options.Limit != 0 {
		r.SetParameter("limit", strconv.Itoa(options.Limit))
	}
	entries := []HistoryEntry{}
	for { // A page with many operations ends before the limit.
		page, err := transport.Call[Page[HistoryEntry]](ctx, c.sender, r)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Items...)
		remainingCount := cmp.Or(options.Limit, defaultHistoryLimit) - len(entries)
		if page.Next == "" || remainingCount <= 0 {
			return entries, nil
		}
		r.SetParameter(cursorName, page.Next)
		r.SetParameter("limit", strconv.Itoa(remainingCount))
	}
}

// GetVersionChanges returns the history entry of version with its old and new values. tenant is optional, and selects its changes.
func (c *Client) GetVersionChanges(ctx context.Context, version uint64, tenant string) (Version, error) {
	r := transport.Request{Path: transport.BuildPath("versions", strconv.FormatUint(version, 10))}
	r.SetParameter("tenant", tenant)
	var changes []ResourceChange
	for {
		page, err := transport.Call[Version](ctx, c.sender, r)
		if changes != nil {
			page.Changes = append(changes, page.Changes...)
		}
		if err != nil || page.Next == "" {
			return page, err
		}
		changes = page.Changes
		r.SetParameter("after", page.Next)
	}
}

// GetPastPolicy returns the resources that a tenant had at version. It fails with status 410 unless all later changes are retained.
func (c *Client) GetPastPolicy(ctx context.Context, tenant string, version uint64) (Policy, error) {
	r := transport.Request{Path: transport.BuildPath("tenants", tenant, "policy")}
	r.SetParameter("version", strconv.FormatUint(version, 10))
	return transport.Call[Policy](ctx, c.sender, r)
}

// GetVersion returns the latest committed version. A watch that starts after it shows only new changes.
func (c *Client) GetVersion(ctx context.Context) (uint64, error) {
	r := transport.Request{Path: transport.BuildPath("history")}
	r.SetParameter("before", "1")
	page, err := transport.Call[Page[HistoryEntry]](ctx, c.sender, r)
	return page.Version, err
}

// Watch yields every history entry that matches options once, in order, as it is committed. It resumes on
// another replica when one fails. The sequence ends after the first error.
func (c *Client) Watch(ctx context.Context, options HistoryOptions) iter.Seq2[HistoryEntry, error] {
	return func(yield func(HistoryEntry, error) bool) {
		stream := watchStream{options: options, yield: yield}
		for !stream.stopped {
			r := newHistoryRequest("watch", stream.options)
			r.Streaming = true
			if err := c.sender.Send(ctx, r, stream.readEvents); err != nil {
				yield(HistoryEntry{}, err)
				return
			}
		}
	}
}

type watchStream struct {
	options HistoryOptions
	yield   func(HistoryEntry, error) bool
	stopped bool
}

// readEvents yields the entries of one response. It returns an error only before the first event, because a
// retry repeats the request unchanged; later the caller must resume from the new options.After.
func (s *watchStream) readEvents(body io.Reader) error {
	decoder := jsontext.NewDecoder(body)
	for eventCount := 0; !s.stopped; eventCount++ {
		var event WatchEvent
		if err := json.UnmarshalDecode(decoder, &event); err != nil {
			if eventCount == 0 {
				return fmt.Errorf("read watch stream: %w", err)
			}
			break
		}
		s.options.After = event.Version
		s.stopped = event.Entry != nil && !s.yield(*event.Entry, nil)
	}
	return nil
}
