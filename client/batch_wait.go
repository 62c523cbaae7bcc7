package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client/internal/transport"
)

// minEnforcementInterval bounds the request rate if a replica ends its waits early.
const minEnforcementInterval = 20 * time.Millisecond

// A versionPoll asks for the enforcement of at most MaxBatchLength versions.
type versionPoll struct {
	// pending has the last answer, or nil, for each version without a final one.
	pending map[uint64]*Enforcement
	// finishVersion gets each line that has an error or says "enforced".
	finishVersion func(*VersionEnforcement)
	// waitDeadline is the earliest deadline of the versions.
	waitDeadline time.Time
	isLocal      bool
}

// pollVersions makes one request with wait, and asks the other replicas after a local answer.
func (c *Client) pollVersions(ctx context.Context, p *versionPoll, wait time.Duration) error {
	r := transport.Request{Method: http.MethodPost, Path: transport.BuildPath("enforcement"), IsRepeatable: true, WaitDeadline: p.waitDeadline}
	r.SetWait(wait)
	return c.sender.SendPreferringQuorum(r, func(r transport.Request) (bool, error) {
		if len(p.pending) == 0 {
			return false, nil
		}
		r.Body = VersionList{Versions: slices.Sorted(maps.Keys(p.pending))}
		err := c.sender.Send(ctx, r, p.readLines)
		return p.isLocal, err
	})
}

func (p *versionPoll) readLines(body io.Reader) error {
	p.isLocal = false
	decoder := jsontext.NewDecoder(body)
	for {
		var line VersionEnforcement
		err := json.UnmarshalDecode(decoder, &line)
		if errors.Is(err, io.EOF) {
			return p.checkAllAnswered()
		}
		if err != nil {
			return fmt.Errorf("read enforcement stream: %w", err)
		}
		if line.Error != nil && transport.IsRetryable(line.Error) {
			return line.Error
		}
		p.recordLine(&line)
	}
}

func (p *versionPoll) recordLine(line *VersionEnforcement) {
	if _, isPending := p.pending[line.Version]; !isPending { // An earlier attempt has finished it.
		return
	}
	p.pending[line.Version] = line.Enforcement
	if line.Enforcement != nil {
		markLocalAnswerPending(line.Enforcement)
		p.isLocal = p.isLocal || line.Enforcement.Local
	}
	if line.Error != nil || line.Enforcement != nil && line.Enforcement.Enforced {
		delete(p.pending, line.Version)
		p.finishVersion(line)
	}
}

func (p *versionPoll) checkAllAnswered() error {
	for version, enforcement := range p.pending {
		if enforcement == nil {
			return fmt.Errorf("the enforcement stream ended without version %d", version)
		}
	}
	return nil
}

// continueBatchWait updates the results that are pending, for at most wait.
func (c *Client) continueBatchWait(ctx context.Context, results []BatchResult, wait time.Duration) {
	resultsByVersion := map[uint64]*BatchResult{}
	poll := versionPoll{pending: map[uint64]*Enforcement{}, finishVersion: func(line *VersionEnforcement) {
		result := resultsByVersion[line.Version]
		result.Enforcement, result.WaitError = cmp.Or(line.Enforcement, result.Enforcement), line.Error
	}}
	for index := range results {
		if result := &results[index]; result.Enforcement != nil && result.WaitError == nil && needsRequest(result.Enforcement, wait) {
			markLocalAnswerPending(result.Enforcement)
			resultsByVersion[result.Version], poll.pending[result.Version] = result, result.Enforcement
		}
	}
	for poll.waitDeadline = time.Now().Add(wait); len(poll.pending) > 0; {
		startTime := time.Now()
		err := c.pollVersions(ctx, &poll, min(time.Until(poll.waitDeadline), maxWaitPerRequest))
		problem, _ := errors.AsType[*Problem](err)
		for version, enforcement := range poll.pending {
			resultsByVersion[version].Enforcement, resultsByVersion[version].WaitError = enforcement, problem
		}
		isFinal := len(poll.pending) == 0 || err != nil && (!transport.IsRetryable(err) || c.sender.Config.DisableRetry)
		if isFinal || !time.Now().Before(poll.waitDeadline) || !transport.SleepFor(ctx, minEnforcementInterval-time.Since(startTime)) {
			return
		}
	}
}
