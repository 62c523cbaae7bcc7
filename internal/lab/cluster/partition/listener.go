package partition

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

var allSources = []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0)}

// aggregatePrefixes returns the shortest sorted list of prefixes that covers exactly addresses.
func aggregatePrefixes(addresses []netip.Addr) []netip.Prefix {
	var prefixes []netip.Prefix
	for _, address := range slices.Compact(slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare)) {
		prefix := netip.PrefixFrom(address, address.BitLen())
		for len(prefixes) > 0 {
			last, parent := prefixes[len(prefixes)-1], netip.PrefixFrom(address, prefix.Bits()-1).Masked()
			if last.Bits() != prefix.Bits() || !parent.Contains(last.Addr()) {
				break
			}
			prefixes, prefix = prefixes[:len(prefixes)-1], parent
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}

// filterListener prevents new connections from sources. A handshake needs both directions, so a
// block in either direction at either end prevents it.
func (endpoint *Endpoint) filterListener(sources []netip.Prefix) error {
	if !endpoint.isListener() {
		return nil
	}
	if endpoint.blocked != 0 {
		sources = allSources
	}
	pid := endpoint.getPID()
	for socket, err := range listSockets(pid, unix.SOCK_STREAM) {
		if err != nil {
			return err
		}
		if socket.local != endpoint.address || !socket.isListening() {
			continue
		}
		var previous []netip.Prefix
		if endpoint.listenerPID == pid {
			previous = endpoint.blockedSources
		}
		endpoint.listenerPID, endpoint.blockedSources = pid, sources
		return socket.replaceBlockedSources(previous, sources)
	}
	endpoint.scheduleReinstallation(bindPollInterval)
	return nil
}

// replaceBlockedSources merges two sorted lists. It removes a prefix as soon as the prefixes that
// overlap it are installed, which leaves no gap and bounds the number installed at a time.
func (s socket) replaceBlockedSources(previous, next []netip.Prefix) (err error) {
	for err == nil && len(previous)+len(next) > 0 {
		switch {
		case len(previous) > 0 && len(next) > 0 && previous[0] == next[0]:
			previous, next = previous[1:], next[1:]
		case len(previous) == 0 || len(next) > 0 && (next[0].Overlaps(previous[0]) || next[0].Addr().Less(previous[0].Addr())):
			err, next = s.setSourceBlocked(next[0], true), next[1:]
		default:
			err, previous = s.setSourceBlocked(previous[0], false), previous[1:]
		}
	}
	return err
}

// setSourceBlocked makes the listener require an RFC 2385 signature from sources. No sender signs,
// so the kernel drops their segments without a reply.
func (s socket) setSourceBlocked(sources netip.Prefix, isBlocked bool) error {
	option := unix.TCPMD5Sig{Flags: unix.TCP_MD5SIG_FLAG_PREFIX, Prefixlen: uint8(sources.Bits())}
	option.Addr.Family = unix.AF_INET
	copy(option.Addr.Data[binary.Size(unix.RawSockaddrInet4{}.Port):], sources.Addr().AsSlice())
	if isBlocked {
		option.Keylen = 1
	}
	err := unix.SetsockoptTCPMD5Sig(s.descriptor, unix.IPPROTO_TCP, unix.TCP_MD5SIG_EXT, &option)
	if errors.Is(err, unix.ENOMEM) {
		err = fmt.Errorf("%w: net.core.optmem_max must allow 150 bytes per partitioned host", err)
	}
	if err != nil {
		return fmt.Errorf("set TCP_MD5SIG_EXT for %s on listener %s: %w", sources, s.local, err)
	}
	return nil
}
