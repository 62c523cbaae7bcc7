package topiclog

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	firstConnectTimeout = 10 * time.Minute
	reconnectTimeout    = time.Minute
	dialTimeout         = 10 * time.Second
	dialInterval        = 200 * time.Millisecond

	// A clock sample is the shortest of roundTripsPerSample round trips.
	roundTripsPerSample = 8
	clockSampleInterval = 5 * time.Second
)

// A Subscriber copies shard 0's log and compares the two shards' clocks.
type Subscriber struct {
	Log       *Log
	Address   netip.AddrPort
	TLSConfig *tls.Config

	mutex   sync.Mutex
	samples []clockSample
}

// A clockSample states that the local clock minus shard 0's is within maxError of offset.
type clockSample struct{ offset, maxError time.Duration }

// Run copies entries until ctx ends or shard 0 stays unreachable. It always returns an error.
func (subscriber *Subscriber) Run(ctx context.Context) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: subscriber.TLSConfig}
	for timeout := firstConnectTimeout; ; timeout = reconnectTimeout {
		connection, err := backoff.Retry(ctx, func() (net.Conn, error) {
			connection, err := dialer.DialContext(ctx, "tcp4", subscriber.Address.String())
			if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
				err = backoff.Permanent(errors.New("its workload, addresses, layout or secret file differ from this shard's"))
			}
			return connection, err
		}, backoff.WithBackOff(backoff.NewConstantBackOff(dialInterval)), backoff.WithMaxElapsedTime(timeout))
		if err != nil {
			return fmt.Errorf("connect to shard 0 at %s: %w", subscriber.Address, err)
		}
		if err := subscriber.runConnection(ctx, connection); ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// GetClockOffset returns the most precise estimate of the local clock minus shard 0's. It is
// available once the log has an entry.
func (subscriber *Subscriber) GetClockOffset() time.Duration {
	subscriber.mutex.Lock()
	defer subscriber.mutex.Unlock()
	best := subscriber.samples[0]
	for _, sample := range subscriber.samples {
		if sample.maxError < best.maxError {
			best = sample
		}
	}
	return best.offset
}

// GetClockError returns a bound on the error of offset at the time of every sample, so it includes drift.
func (subscriber *Subscriber) GetClockError(offset time.Duration) (maxError time.Duration) {
	subscriber.mutex.Lock()
	defer subscriber.mutex.Unlock()
	for _, sample := range subscriber.samples {
		maxError = max(maxError, (sample.offset-offset).Abs()+sample.maxError)
	}
	return maxError
}

func (subscriber *Subscriber) runConnection(ctx context.Context, connection net.Conn) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { connection.Close() })
	// At most one clock request is outstanding.
	serverTimes := make(chan time.Duration, 1)
	group.Go(func() error { return subscriber.receiveResponses(gob.NewDecoder(connection), serverTimes) })
	group.Go(func() error { return subscriber.sendRequests(ctx, gob.NewEncoder(connection), serverTimes) })
	return group.Wait()
}

func (subscriber *Subscriber) receiveResponses(decoder *gob.Decoder, serverTimes chan<- time.Duration) error {
	for {
		var r response
		if err := decoder.Decode(&r); err != nil {
			return err
		}
		if len(r.Entries) == 0 {
			serverTimes <- r.Time
		}
		for _, e := range r.Entries {
			subscriber.Log.appendEntry(e)
		}
	}
}

func (subscriber *Subscriber) sendRequests(ctx context.Context, encoder *gob.Encoder, serverTimes <-chan time.Duration) error {
	if err := subscriber.sampleClock(ctx, encoder, serverTimes); err != nil {
		return err
	}
	entries, _ := subscriber.Log.listEntries()
	err := encoder.Encode(request{Subscribe: true, FirstIndex: uint(len(entries))})
	for err == nil {
		if err = clock.Sleep(ctx, clockSampleInterval); err == nil {
			err = subscriber.sampleClock(ctx, encoder, serverTimes)
		}
	}
	return err
}

func (subscriber *Subscriber) sampleClock(ctx context.Context, encoder *gob.Encoder, serverTimes <-chan time.Duration) error {
	var best clockSample
	for index := range roundTripsPerSample {
		start := clock.Now()
		if err := encoder.Encode(request{}); err != nil {
			return err
		}
		select {
		case serverTime := <-serverTimes:
			if halfRoundTrip := (clock.Now() - start + 1) / 2; index == 0 || halfRoundTrip < best.maxError {
				best = clockSample{offset: start + halfRoundTrip - serverTime, maxError: halfRoundTrip}
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	subscriber.mutex.Lock()
	defer subscriber.mutex.Unlock()
	subscriber.samples = append(subscriber.samples, best)
	return nil
}
