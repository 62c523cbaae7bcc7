package tap

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

func TestAttachmentDescribesOnlyItsOwnDevice(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		portMAC := [6]byte{2, 0, 0, 0, 0, 1}
		datapathtest.RunScript(t, `for id in 1 2 3 4 5; do ip tuntap add fp$id mode tap; ip link set fp$id up; done
			ip link add link fp1 name right address 02:00:00:00:00:01 up type macvtap mode private
			ip link add link fp2 name wrong address 02:00:00:00:00:02 up type macvtap mode private
			ip link add link fp3 name stopped address 02:00:00:00:00:01 type macvtap mode private
			ip link set fp4 promisc on
			ip link add name guests type bridge; ip link set fp5 master guests`)
		for portID, expected := range map[uint64]Attachment{
			1: {HasDevice: true, HasGuest: true},
			2: {HasDevice: true, HasGuest: true, ForeignMAC: net.HardwareAddr{2, 0, 0, 0, 0, 2}},
			3: {HasDevice: true},
			4: {HasDevice: true},
			5: {HasDevice: true, HasGuest: true},
			6: {},
		} {
			actual, err := GetAttachment(portID, portMAC)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "port %d", portID)
		}
	})
}
