package netio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const reservationChainName = "tunnel-source"

// A PortReservation drops the UDP datagrams from FirstPort to LastPort of Address that the host routes rather than sends.
// Masquerading keeps a source port, so a container or a VM behind the host's NAT could otherwise send as the switch.
//
// It also drops every datagram from TunnelPort, from which no switch sends. The peers' tunnel packets would be the replies to a
// masqueraded one, and the kernel would deliver them to its sender.
type PortReservation struct {
	Address             netip.Addr
	FirstPort, LastPort uint16
	TunnelPort          uint16
	// Only the local sockets of UserID and of root may send from the ports, whatever net.ipv4.ip_unprivileged_port_start is.
	UserID uint32
}

// Persist enforces r in an nftables table that outlives the process. It changes nothing if the table has its rules.
// The package's postrm script finds the table by its name.
func (r PortReservation) Persist() error {
	connection := new(nftables.Conn)
	table := &nftables.Table{Name: "fabric-switch-" + r.Address.String(), Family: nftables.TableFamilyINet}
	rules, _ := connection.GetRules(table, &nftables.Chain{Name: reservationChainName}) // A missing table has none.
	if slices.EqualFunc(rules, r.buildRules(), func(rule *nftables.Rule, built []expr.Any) bool { return reflect.DeepEqual(rule.Exprs, built) }) {
		return nil
	}
	connection.DelTable(connection.AddTable(table))
	return r.addChain(connection, connection.AddTable(table))
}

func (r PortReservation) addChain(connection *nftables.Conn, table *nftables.Table) error {
	return commitChain(connection, nftables.Chain{
		Name: reservationChainName, Table: table, Hooknum: nftables.ChainHookPostrouting,
		Priority: nftables.ChainPriorityRef(beforeConfirmationPriority),
	}, r.buildRules()...)
}

func (r PortReservation) buildRules() [][]expr.Any {
	return [][]expr.Any{
		r.buildDropRule(r.TunnelPort, r.TunnelPort), buildAcceptRule(r.UserID), buildAcceptRule(0), r.buildDropRule(r.FirstPort, r.LastPort),
	}
}

// buildAcceptRule matches no routed packet: loading the owner ends the rule unless the packet has a local socket.
func buildAcceptRule(userID uint32) []expr.Any {
	return append(matchMetadata(expr.MetaKeySKUID, binary.NativeEndian.AppendUint32(nil, userID)...), &expr.Verdict{Kind: expr.VerdictAccept})
}

func (r PortReservation) buildDropRule(firstPort, lastPort uint16) []expr.Any {
	return slices.Concat(
		// The address comes first, because the kernel tests it inline, and it ends the rule for each packet that a gateway forwards.
		[]expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: ipSourceOffset, Len: 4},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: r.Address.AsSlice()},
		},
		matchMetadata(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4),
		matchMetadata(expr.MetaKeyL4PROTO, unix.IPPROTO_UDP),
		[]expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 2},
			&expr.Cmp{Register: 1, Op: expr.CmpOpGte, Data: binary.BigEndian.AppendUint16(nil, firstPort)},
			&expr.Cmp{Register: 1, Op: expr.CmpOpLte, Data: binary.BigEndian.AppendUint16(nil, lastPort)},
			&expr.Verdict{Kind: expr.VerdictDrop},
		})
}

// DeleteTranslations deletes the kernel's NAT entries from or to the reserved ports. An entry from before the reservation
// makes the kernel translate the switch's own source port, in an entry that the switch's packets then keep alive.
func (r PortReservation) DeleteTranslations() error {
	for range maxDumpAttemptCount {
		deletedCount, err := netlink.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, r)
		if deletedCount == 0 && !errors.Is(err, netlink.ErrDumpInterrupted) {
			if err != nil {
				return fmt.Errorf("delete the NAT entries of %s: %w", r.Address, err)
			}
			break
		}
	}
	return nil
}

// MatchConntrackFlow implements netlink.CustomConntrackFilter.
func (r PortReservation) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	isReserved := func(ip net.IP, port uint16) bool {
		return ip.Equal(r.Address.AsSlice()) && (port == r.TunnelPort || r.FirstPort <= port && port <= r.LastPort)
	}
	original, reply := &flow.Forward, &flow.Reverse
	isTranslated := !original.SrcIP.Equal(reply.DstIP) || original.SrcPort != reply.DstPort
	return original.Protocol == unix.IPPROTO_UDP && isTranslated &&
		(isReserved(original.SrcIP, original.SrcPort) || isReserved(reply.DstIP, reply.DstPort))
}
