package netio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// guestFramePriority is the skb priority that marks a frame from a TAP device. Unlike a firewall mark,
	// it affects no routing rule of a guest namespace, and the kernel clears it when a frame crosses a veth pair.
	guestFramePriority = 0xfab1_0000
	// tableFlagOwner is NFT_TABLE_F_OWNER (Linux 5.12).
	tableFlagOwner = 0x2
	// beforeConfirmationPriority follows source NAT, and precedes the confirmation of a packet's connection. The kernel would
	// translate the switch's own source port to avoid a confirmed connection.
	beforeConfirmationPriority = math.MaxInt32 - 1
	// arpInputHook is NF_ARP_IN.
	arpInputHook   = 0
	ipSourceOffset = 12
)

// A HostFilter keeps the frames that the switch writes to its TAP devices out of the host's IP and ARP
// stacks. The kernel passes them there while no guest has a macvtap device open.
//
// A frame is marked on the TAP device and dropped at the stack's first hook, so a device on top of the TAP
// device is covered from its creation. The nftables tables belong to the filter's netlink socket: no other
// program can change or flush them, and they vanish with the process. It is not safe for concurrent use.
type HostFilter struct {
	connection           *nftables.Conn
	deviceTable, ipTable *nftables.Table
}

// OpenHostFilter creates the tables, which are all called name.
func OpenHostFilter(name string) (*HostFilter, error) {
	var socket *netlink.Conn
	connection, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(dialed *netlink.Conn) error {
		socket = dialed
		return nil
	}))
	if err != nil {
		return nil, fmt.Errorf("open nftables socket: %w", err)
	}
	f := &HostFilter{
		connection:  connection,
		deviceTable: &nftables.Table{Name: name, Family: nftables.TableFamilyNetdev},
		ipTable:     &nftables.Table{Name: name, Family: nftables.TableFamilyINet},
	}
	arpTable := &nftables.Table{Name: name, Family: nftables.TableFamilyARP}
	for _, table := range []*nftables.Table{f.deviceTable, f.ipTable, arpTable} {
		if err := createOwnedTable(socket, table); err != nil {
			return nil, errors.Join(fmt.Errorf("create nftables table %q: %w", name, err), f.Close())
		}
	}
	rule := append(matchMetadata(expr.MetaKeyPRIORITY, encodeGuestFramePriority()...), &expr.Verdict{Kind: expr.VerdictDrop})
	err = errors.Join(
		f.addChain(nftables.Chain{
			Name: "guest-frames", Table: f.ipTable, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFirst,
		}, rule),
		f.addChain(nftables.Chain{
			Name: "guest-frames", Table: arpTable, Hooknum: nftables.ChainHookRef(arpInputHook), Priority: nftables.ChainPriorityFirst,
		}, rule))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close removes the tables.
func (f *HostFilter) Close() error { return f.connection.CloseLasting() }

// AddDevice covers the named TAP device and every device on top of it.
func (f *HostFilter) AddDevice(name string) error {
	return f.addChain(nftables.Chain{
		Name: name, Device: name, Table: f.deviceTable, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFirst,
	}, []expr.Any{
		&expr.Immediate{Register: 1, Data: encodeGuestFramePriority()},
		&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: 1, SourceRegister: true},
	})
}

// RemoveDevice undoes AddDevice, if it was called. The device need not exist any more.
func (f *HostFilter) RemoveDevice(name string) error {
	f.connection.DelChain(&nftables.Chain{Name: name, Table: f.deviceTable})
	err := f.connection.Flush()
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("delete nftables chain %q: %w", name, err)
	}
	return nil
}

// ReserveSourcePorts drops the UDP datagrams from firstPort to lastPort of address that the host routes rather than sends.
// Masquerading keeps a source port, so a container or a VM behind the host's NAT could otherwise send as the switch.
func (f *HostFilter) ReserveSourcePorts(address netip.Addr, firstPort, lastPort uint16) error {
	// Loading the owner ends the rule unless the packet has a local socket.
	acceptLocal := []expr.Any{&expr.Meta{Key: expr.MetaKeySKUID, Register: 1}, &expr.Verdict{Kind: expr.VerdictAccept}}
	return f.addChain(nftables.Chain{
		Name: "tunnel-source", Table: f.ipTable, Hooknum: nftables.ChainHookPostrouting,
		Priority: nftables.ChainPriorityRef(beforeConfirmationPriority),
	}, acceptLocal, slices.Concat(
		matchMetadata(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4),
		matchMetadata(expr.MetaKeyL4PROTO, unix.IPPROTO_UDP),
		[]expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: ipSourceOffset, Len: 4},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: address.AsSlice()},
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 2},
			&expr.Cmp{Register: 1, Op: expr.CmpOpGte, Data: binary.BigEndian.AppendUint16(nil, firstPort)},
			&expr.Cmp{Register: 1, Op: expr.CmpOpLte, Data: binary.BigEndian.AppendUint16(nil, lastPort)},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}))
}

func (f *HostFilter) addChain(chain nftables.Chain, rules ...[]expr.Any) error {
	chain.Type = nftables.ChainTypeFilter
	f.connection.AddChain(&chain)
	for _, rule := range rules {
		f.connection.AddRule(&nftables.Rule{Table: chain.Table, Chain: &chain, Exprs: rule})
	}
	if err := f.connection.Flush(); err != nil {
		return fmt.Errorf("add nftables chain %q: %w", chain.Name, err)
	}
	return nil
}

func matchMetadata(key expr.MetaKey, value ...byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: value}}
}

func encodeGuestFramePriority() []byte {
	return binary.NativeEndian.AppendUint32(nil, guestFramePriority)
}

// createOwnedTable sends the one transaction that package nftables cannot, because it ignores Table.Flags.
func createOwnedTable(socket *netlink.Conn, table *nftables.Table) error {
	encoder := netlink.NewAttributeEncoder()
	encoder.ByteOrder = binary.BigEndian
	encoder.String(unix.NFTA_TABLE_NAME, table.Name)
	encoder.Uint32(unix.NFTA_TABLE_FLAGS, tableFlagOwner)
	attributes, err := encoder.Encode()
	if err != nil {
		return err
	}
	batchHeader := []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	_, err = socket.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batchHeader},
		{
			Header: netlink.Header{
				Type:  unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE,
				Flags: netlink.Request | netlink.Acknowledge | netlink.Create | netlink.Excl,
			},
			Data: append([]byte{byte(table.Family), unix.NFNETLINK_V0, 0, 0}, attributes...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batchHeader},
	})
	if err == nil {
		_, err = socket.Receive()
	}
	return err
}
