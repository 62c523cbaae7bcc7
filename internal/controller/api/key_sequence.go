package api

import (
	"strconv"

	"norvale.example/fabric/client"
)

// maxKeySequenceLag is below the lag at which Apply refuses a command, which would mark its tenant as flooding.
const maxKeySequenceLag = 50_000

// errStaleKeySequence is not a sign of load, so the client may repeat its request at once.
var errStaleKeySequence = newProblem(codeRateLimited,
	"the request's %s is outdated, so its idempotency key may have expired: repeat it with that of this response", client.KeySequenceHeader)

// setKeySequenceHeader answers a request that has the header with its current value.
func (s *server) setKeySequenceHeader(r *request) {
	if r.Header.Get(client.KeySequenceHeader) != "" {
		r.writer.Header().Set(client.KeySequenceHeader, strconv.FormatUint(s.Replica.GetSummary().NextKeySequence, 10))
	}
}

// checkKeySequence refuses a request that was sent long before nextSequence, such as one that a paused proxy has held.
func (r *request) checkKeySequence(nextSequence uint64) error {
	header := r.Header.Get(client.KeySequenceHeader)
	sentSequence, _ := strconv.ParseUint(header, 10, 64) // An invalid value counts as 0.
	if header == "" || nextSequence-min(sentSequence, nextSequence) <= maxKeySequenceLag {
		return nil
	}
	return errStaleKeySequence
}
