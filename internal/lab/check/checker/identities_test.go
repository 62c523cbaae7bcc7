package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnreadPortGetsOneUnusedID(t *testing.T) {
	const firstID, secondID = 100, 101
	for name, c := range map[string]struct {
		deliveredIDs           []uint64
		expectedViolationCount int
	}{
		"one id":              {[]uint64{firstID, firstID}, 0},
		"two ids":             {[]uint64{firstID, secondID}, 1},
		"another tenant's id": {[]uint64{blueServer}, 1},
	} {
		actual := checkFixture(t, func(f *fixture) {
			f.PortIdentities = slices.Delete(f.PortIdentities, redServer-1, redServer)
			for _, id := range c.deliveredIDs {
				f.addDeliveredPacket(10, redClient, redServer, 1).PortID = id
			}
		})
		assert.Equal(t, c.expectedViolationCount, actual.Checks[slices.Index(checkNames, CheckIsolation)].ViolationCount, name)
	}
}
