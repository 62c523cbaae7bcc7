package topiclog

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func startServer(t *testing.T, log *Log, address netip.AddrPort) (stop func()) {
	t.Helper()
	config, err := NewTLSConfig([]byte("secret"))
	require.NoError(t, err)
	server, err := Serve(log, address, config, 2)
	require.NoError(t, err)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	stop = func() { server.Shutdown(canceled) }
	t.Cleanup(stop)
	return stop
}

func newSubscriber(t *testing.T, secret string) *Subscriber {
	t.Helper()
	config, err := NewTLSConfig([]byte(secret))
	require.NoError(t, err)
	return &Subscriber{Log: New(false), Address: netip.AddrPortFrom(testutil.ReserveLoopback(t).GetAddress(0), 7490), TLSConfig: config}
}

func TestSubscriberCopiesEachEntryOnceAcrossConnections(t *testing.T) {
	log, subscriber := New(true), newSubscriber(t, "secret")
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- subscriber.Run(ctx) }()

	for expected, topic := range []string{"first", "second"} {
		stopServer := startServer(t, log, subscriber.Address)
		_, err := Share(ctx, log, topic, func() (int, error) { return expected, nil })
		require.NoError(t, err)
		actual, err := Share(ctx, subscriber.Log, topic, func() (int, error) { return 0, errors.New("only shard 0 computes") })
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		stopServer()
	}
	entries, _ := subscriber.Log.listEntries()
	require.Len(t, entries, 2)

	// Both ends read the same clock, so the true offset is 0.
	offset := subscriber.GetClockOffset()
	require.LessOrEqual(t, offset.Abs(), subscriber.GetClockError(offset))
	cancel()
	require.ErrorIs(t, testutil.Receive(t, result), context.Canceled)
}

func TestSubscriberWithAnotherSecretIsRefused(t *testing.T) {
	subscriber := newSubscriber(t, "another secret")
	startServer(t, New(true), subscriber.Address)
	require.ErrorContains(t, subscriber.Run(t.Context()), "differ from this shard's")
}
