package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestRequestFromBeforeTheRetainedKeysIsRefused(t *testing.T) {
	checkSequence := func(sentSequence string) error {
		r := request{Request: &http.Request{Header: http.Header{client.KeySequenceHeader: {sentSequence}}}}
		return r.checkKeySequence(300_000)
	}
	require.ErrorIs(t, checkSequence("10"), errStaleKeySequence)
	require.NoError(t, checkSequence("290000"))
	require.NoError(t, checkSequence("900000"), "the sequence of a cluster before its restore")
	require.ErrorIs(t, checkSequence("0"), errStaleKeySequence, "a client's first request")
	testutil.ExpectKnownBug(t, "paused-proxy-repeats-write", checkSequence("") != nil)
}
