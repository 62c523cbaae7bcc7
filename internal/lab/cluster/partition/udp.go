package partition

import (
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A blocked sender marks its datagrams with markTTL, and every receiver drops marked datagrams (as
// does any router). So a block changes one process, however many endpoints the channel has.
const (
	markTTL    = 1
	defaultTTL = -1
	// markInterval is how soon a socket that a blocked sender opens later is marked too.
	markInterval = 100 * time.Millisecond
)

// ttlOffset is the TTL field's offset from SKF_NET_OFF of linux/filter.h, as an unsigned number.
const ttlOffset = 1<<32 - 0x100000 + 8

var (
	dropAllFilter    = []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
	dropMarkedFilter = []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: ttlOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: markTTL, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
)

func installUDPFilters(changed endpointSet) error {
	for endpoint := range changed {
		if err := endpoint.filterDatagrams(); err != nil {
			return err
		}
	}
	return nil
}

// filterDatagrams marks every UDP socket of the process, because tunnel source ports vary. The
// mark has no effect on local receivers outside the channel.
func (endpoint *Endpoint) filterDatagrams() error {
	filter, ttl := dropMarkedFilter, defaultTTL
	if endpoint.blocked&Inbound != 0 {
		filter = dropAllFilter
	}
	if endpoint.blocked&Outbound != 0 {
		ttl = markTTL
	}
	isBound := false
	for socket, err := range listSockets(endpoint.getPID(), unix.SOCK_DGRAM) {
		if err != nil {
			return err
		}
		if err := unix.SetsockoptInt(socket.descriptor, unix.IPPROTO_IP, unix.IP_TTL, ttl); err != nil {
			return os.NewSyscallError("setsockopt IP_TTL", err)
		}
		if socket.local == endpoint.address {
			isBound = true
			program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
			if err := unix.SetsockoptSockFprog(socket.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program); err != nil {
				return os.NewSyscallError("setsockopt SO_ATTACH_FILTER", err)
			}
		}
	}
	if !isBound {
		endpoint.scheduleReinstallation(bindPollInterval)
	} else if ttl == markTTL {
		endpoint.scheduleReinstallation(markInterval)
	}
	return nil
}
