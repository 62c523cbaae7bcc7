package usagestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/protocol"
)

// pageTimeout keeps a hung disk from blocking an export.
const pageTimeout = 30 * time.Second

// ErrUnreadable means that an export has ended early, after a whole page.
var ErrUnreadable = errors.New("the usage store is unreadable")

// ExportRecords writes all records, as frames that each hold a protocol.UsageReport.
func (s *Store) ExportRecords(ctx context.Context, destination io.Writer) error {
	for after, hasMore := new(protocol.UsageRecord), true; hasMore; {
		pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := runTask(pageCtx, s, nil, func(c *cursor) *Response {
			page := new(Response)
			page.HasMore = c.appendRecords(&page.Records, append(newRecordKey(after), 0), newKey(prefixRecord+1))
			return page
		})
		cancel()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		if hasMore = page.HasMore; len(page.Records) > 0 {
			if err := framing.WriteMessage(destination, &protocol.UsageReport{Records: page.Records}); err != nil {
				return err
			}
			after = page.Records[len(page.Records)-1]
		}
	}
	return nil
}

// ImportRecords merges the result of ExportRecords into the store in directory, which must not be running.
func ImportRecords(directory string, exported []byte) error {
	store, stopped := New(Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)}), make(chan struct{})
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(stopped)
		store.Run(ctx)
	}()
	defer func() {
		cancel()
		<-stopped
	}()
	for reader := framing.NewReader(bytes.NewReader(exported), len(exported)); ; {
		var page protocol.UsageReport
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = page.UnmarshalVT(frame)
		}
		if err == nil {
			pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
			_, err = store.Serve(pageCtx, &Request{Records: page.Records})
			cancel()
		}
		if err != nil {
			return fmt.Errorf("import the usage into %s: %w", directory, err)
		}
	}
}
