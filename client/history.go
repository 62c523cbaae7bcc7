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

// A WatchEvent is one line of a watch stream.
type WatchEvent struct {
	Version uint64        `json:"version" doc:"Every matching entry up to this version has been sent. Resume after it."`
	Entry   *HistoryEntry `json:"entry,omitzero" doc:"Absent in a progress event."`
}

func newHistoryRequest(resource string, options HistoryOptions) request {
	r := request{path: buildPath(resource)}
	r.setParameter("after", strconv.FormatUint(options.After, 10))
	r.setParameter("tenant", options.Tenant)
	return r
}

// ListHistory returns the first history entries that match options.
func (c *Client) ListHistory(ctx context.Context, options HistoryOptions) ([]HistoryEntry, error) {
	r, cursorName := newHistoryRequest("history", options), "after"
	if options.Before != 0 {
		cursorName = "before"
		r.setParameter(cursorName, strconv.FormatUint(options.Before, 10))
	}
	if options.Limit != 0 {
		r.setParameter("limit", strconv.Itoa(options.Limit))
	}
	entries := []HistoryEntry{}
	for { // A page with many operations ends before the limit.
		page, err := call[Page[HistoryEntry]](ctx, c, r)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Items...)
		remainingCount := cmp.Or(options.Limit, defaultHistoryLimit) - len(entries)
		if page.Next == "" || remainingCount <= 0 {
			return entries, nil
		}
		r.setParameter(cursorName, page.Next)
		r.setParameter("limit", strconv.Itoa(remainingCount))
	}
}

// GetVersion returns the latest committed version. A watch that starts after it shows only new changes.
func (c *Client) GetVersion(ctx context.Context) (uint64, error) {
	r := request{path: buildPath("history")}
	r.setParameter("before", "1")
	page, err := call[Page[HistoryEntry]](ctx, c, r)
	return page.Version, err
}

// Watch yields every history entry that matches options once, in order, as it is committed. It resumes on
// another replica when one fails. The sequence ends after the first error.
func (c *Client) Watch(ctx context.Context, options HistoryOptions) iter.Seq2[HistoryEntry, error] {
	return func(yield func(HistoryEntry, error) bool) {
		stream := watchStream{options: options, yield: yield}
		for !stream.stopped {
			r := newHistoryRequest("watch", stream.options)
			r.streaming = true
			if err := c.send(ctx, r, stream.readEvents); err != nil {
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
