package netio

import (
	"slices"
	"testing"

	rawnetlink "github.com/mdlayher/netlink"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

func buildNotification(name string, flags uint32) []rawnetlink.Message {
	header := nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index, header.Flags = 7, flags
	data := slices.Concat(header.Serialize(), nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(name)).Serialize())
	return []rawnetlink.Message{{Header: rawnetlink.Header{Type: unix.RTM_NEWLINK}, Data: data}}
}

func TestOnlyTheRepeatedNotificationOfAnActiveDeviceIsIgnored(t *testing.T) {
	states := make(linkStates)
	for index, step := range []struct {
		messages []rawnetlink.Message
		expected bool
	}{
		{buildNotification("fp1", unix.IFF_LOWER_UP), true},
		{buildNotification("fp1", unix.IFF_LOWER_UP|unix.IFF_RUNNING), false},
		{buildNotification("renamed", unix.IFF_LOWER_UP), true},
		{nil, true},
		{buildNotification("renamed", unix.IFF_LOWER_UP), true},
		{buildNotification("renamed", 0), true},
		{buildNotification("renamed", 0), true},
	} {
		require.Equal(t, step.expected, states.recordMessages(step.messages), "step %d", index)
	}
}

func FuzzIterateAttributes(f *testing.F) {
	f.Add(buildNotification("fp1", 0)[0].Data[unix.SizeofIfInfomsg:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		size := 0
		for _, value := range iterateAttributes(encoded) {
			size += unix.NLA_HDRLEN + len(value)
		}
		require.LessOrEqual(t, size, len(encoded))
	})
}
