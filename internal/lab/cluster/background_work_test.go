package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/check/history"
)

const collectionLine = "gc 7 @2.500s 3%: 0.25+99.5+0.25 ms clock, 10+0/2.2/0.002+0.32 ms cpu, 81->82->41 MB, 82 MB goal, 8 P\n"

const replicaLog = collectionLine + `{"time":"1970-01-01T00:01:00Z","level":"INFO","msg":"snapshot written","duration":2000000000}
{"time":"1970-01-01T00:01:01Z","level":"INFO","msg":"snapshot loaded","duration":3000000000}
` + collectionLine

func TestBackgroundWorkHasTheTimesOfItsProcess(t *testing.T) {
	starts := []processStart{{time.Second, 0}, {time.Minute, len(replicaLog) - len(collectionLine)}}
	newWork := func(kind string, start, end time.Duration) history.BackgroundWork {
		return history.BackgroundWork{Interval: history.Interval{Start: start * time.Millisecond, End: end * time.Millisecond}, Kind: kind}
	}
	expected := []history.BackgroundWork{
		newWork(history.WorkCollection, 3500, 3600), newWork(history.WorkSnapshot, 48_000, 50_000), newWork(history.WorkCollection, 62_500, 62_600),
	}
	require.Equal(t, expected, parseBackgroundWork([]byte(replicaLog), starts, 10*time.Second))
}

func FuzzParseBackgroundWork(f *testing.F) {
	f.Add([]byte(replicaLog))
	f.Fuzz(func(_ *testing.T, log []byte) { parseBackgroundWork(log, []processStart{{logOffset: 9}}, 0) })
}
