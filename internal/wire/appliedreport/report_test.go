package appliedreport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	expected := Report{Event: Restored, Durable: true, HostID: 7, Version: 1 << 52}
	datagram := expected.Append(nil)
	actual, err := Parse(datagram)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = Parse(datagram[1:])
	require.ErrorContains(t, err, "18 bytes")
	datagram[0]++
	_, err = Parse(datagram)
	require.ErrorContains(t, err, "format_version=2")
}

func FuzzParse(f *testing.F) {
	f.Add(Report{HostID: 1, Version: 2}.Append(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if report, err := Parse(datagram); err == nil {
			require.Equal(t, datagram, report.Append(nil))
		}
	})
}
