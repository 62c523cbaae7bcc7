package netio

import (
	"context"
	"errors"
	"fmt"

	rawnetlink "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// WatchLinks calls onChange after each change of a device's addresses or of what ListLinks returns, until ctx ends.
func WatchLinks(ctx context.Context, onChange func()) error {
	states := make(linkStates)
	return watchGroups(ctx, unix.RTMGRP_LINK|unix.RTMGRP_IPV4_IFADDR|unix.RTMGRP_IPV6_IFADDR, func(messages []rawnetlink.Message) {
		if states.recordMessages(messages) {
			onChange()
		}
	})
}

// linkStates describes each device, by index, as of its last notification. The kernel repeats
// that of a new device once its operational state follows, for about 100 devices a second.
type linkStates map[int]string

// recordMessages reports whether any is more than such a repetition. Without messages, some may have been lost.
func (s linkStates) recordMessages(messages []rawnetlink.Message) (hasChanged bool) {
	if len(messages) == 0 {
		clear(s)
		return true
	}
	for _, message := range messages {
		if message.Header.Type != unix.RTM_NEWLINK && message.Header.Type != unix.RTM_DELLINK {
			hasChanged = true
			continue
		}
		link := parseLink(message.Data).Attrs()
		state := fmt.Sprintf("%q %q %q %d %d %d %d", link.Name, link.Alias, link.AltNames, link.MTU, link.MasterIndex, link.ParentIndex, link.NetNsID)
		if message.Header.Type == unix.RTM_DELLINK || link.RawFlags&unix.IFF_LOWER_UP == 0 {
			delete(s, link.Index) // The kernel may merge the end of one loss of the carrier with the start of the next.
			hasChanged = true
		} else if s[link.Index] != state {
			s[link.Index], hasChanged = state, true
		}
	}
	return hasChanged
}

// watchGroups calls handle without messages once it has subscribed, for the changes before that, and after a loss.
func watchGroups(ctx context.Context, groups uint32, handle func([]rawnetlink.Message)) error {
	socket, err := rawnetlink.Dial(unix.NETLINK_ROUTE, &rawnetlink.Config{Groups: groups})
	if err != nil {
		return fmt.Errorf("subscribe to device changes: %w", err)
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := socket.SetReadBuffer(socketBufferSize); err != nil {
		return fmt.Errorf("subscribe to device changes: %w", err)
	}
	for handle(nil); ; {
		// ENOBUFS stands for dropped notifications.
		messages, err := socket.Receive()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil && !errors.Is(err, unix.ENOBUFS) {
			return fmt.Errorf("receive device changes: %w", err)
		}
		handle(messages)
	}
}
