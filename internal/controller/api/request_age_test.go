package api

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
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

func TestRefusalOfOutdatedKeySequenceHasTheCurrentOneInItsBody(t *testing.T) {
	response := httptest.NewRecorder()
	response.Header().Set(client.KeySequenceHeader, "60000")
	writeProblem(response, errStaleKeySequence)
	require.Contains(t, response.Body.String(), `"key_sequence":60000`)
}

func TestProposalOfALaggingReplicaIsRefusedAsAReplicaFailure(t *testing.T) {
	state := intent.NewState()
	command := intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{{Type: client.OperationFeatureLevelSet, FeatureLevel: 4}}}
	for index := range 102_000 {
		command.IdempotencyKey = strconv.Itoa(index)
		_, err := state.Apply(&command)
		require.NoError(t, err)
	}
	command.IdempotencyKey, command.NextKeySequence = "lagging", 1
	_, err := state.Apply(&command)
	problem := convertError(err)
	require.Equal(t, http.StatusServiceUnavailable, problem.Status, problem.Detail)
	require.Equal(t, client.OutcomeRefused, problem.Outcome)
}
