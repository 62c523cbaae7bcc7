package runner

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitForEmptyQueues(t *testing.T) {
	idle, queued := backlogSample{}, backlogSample{queuedByteCount: 900}
	newSample := func(runnableHosts ...int) backlogSample { return backlogSample{runnableHosts: runnableHosts} }
	for name, test := range map[string]struct {
		samples       []backlogSample
		expectedError string
	}{
		"idle":             {samples: []backlogSample{idle, idle}},
		"socket queue":     {samples: []backlogSample{queued, queued, idle, idle}},
		"late deliveries":  {samples: []backlogSample{idle, {deliveredCount: 1}, {deliveredCount: 2}, {deliveredCount: 2}}},
		"scheduler queue":  {samples: []backlogSample{newSample(1), newSample(1), newSample(1), idle}},
		"each idle once":   {samples: []backlogSample{newSample(1, 2), newSample(2, 3), newSample(1, 3)}},
		"idle before work": {samples: []backlogSample{idle, queued, newSample(1), newSample(1), idle}},
		"unread socket":    {samples: slices.Repeat([]backlogSample{queued}, 6), expectedError: "timeout of 1s with 900 bytes"},
		"failed sample":    {samples: []backlogSample{idle}, expectedError: "no more samples"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sampleCount := 0
				err := waitForEmptyQueues(t.Context(), time.Second, func() (backlogSample, error) {
					if sampleCount == len(test.samples) {
						return backlogSample{}, errors.New("no more samples")
					}
					sampleCount++
					return test.samples[sampleCount-1], nil
				})
				if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
					t.Errorf("err=%v, expected %q", err, test.expectedError)
				}
				if sampleCount != len(test.samples) {
					t.Errorf("sampleCount=%d, expected %d", sampleCount, len(test.samples))
				}
			})
		})
	}
}
