package platform

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetEqualsIntegerNearestRank(t *testing.T) {
	var ranks []int
	for count := 1; count <= 20_000; count++ {
		ranks = append(ranks, count)
		for perMille, fraction := range map[int]float64{500: 0.5, 900: 0.9, 990: 0.99, 999: 0.999, 1000: 1} {
			require.Equal(t, (count*perMille+999)/1000, GetPercentile(ranks, fraction), "count=%d fraction=%v", count, fraction)
		}
	}
}
