package netio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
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
	// maxBatchSize keeps a transaction and its replies within filterSocketBufferSize. Each transaction validates all chains.
	maxBatchSize           = 1024
	filterSocketBufferSize = 16 << 20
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
	// Each of deviceSets has the indexes in coveredDevices.
	deviceSets     []*nftables.Set
	coveredDevices map[int]bool
	hasIPChain     bool
}

// OpenHostFilter creates the tables, which are all called name.
func OpenHostFilter(name string) (*HostFilter, error) {
	var socket *netlink.Conn
	connection, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(dialed *netlink.Conn) error {
		socket = dialed
		// With CAP_NET_ADMIN, these exceed the limits of net.core.
		return errors.Join(dialed.SetReadBuffer(filterSocketBufferSize), dialed.SetWriteBuffer(filterSocketBufferSize))
	}))
	if err != nil {
		return nil, fmt.Errorf("open nftables socket: %w", err)
	}
	f := &HostFilter{
		connection: connection, coveredDevices: make(map[int]bool),
		deviceTable: &nftables.Table{Name: name, Family: nftables.TableFamilyNetdev},
		ipTable:     &nftables.Table{Name: name, Family: nftables.TableFamilyINet},
	}
	arpTable := &nftables.Table{Name: name, Family: nftables.TableFamilyARP}
	bridgeTable := &nftables.Table{Name: name, Family: nftables.TableFamilyBridge}
	for _, table := range []*nftables.Table{f.deviceTable, f.ipTable, arpTable, bridgeTable} {
		if err := createOwnedTable(socket, table); err != nil {
			return nil, errors.Join(fmt.Errorf("create nftables table %q: %w", name, err), f.Close())
		}
	}
	if err := errors.Join(f.addDropChain(arpTable, nftables.ChainHookRef(arpInputHook)), f.addBridgeChain(bridgeTable)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close removes the tables.
func (f *HostFilter) Close() error { return f.connection.CloseLasting() }

// AddDevices covers the named TAP devices and every device on top of them.
func (f *HostFilter) AddDevices(names ...string) error {
	if err := f.prepareIPChain(len(names)); err != nil {
		return err
	}
	for batch := range slices.Chunk(names, maxBatchSize) {
		for _, name := range batch {
			queueChain(f.connection, nftables.Chain{
				Name: name, Device: name, Table: f.deviceTable, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFirst,
			}, markGuestFrame())
		}
		if err := f.connection.Flush(); err != nil {
			return fmt.Errorf("add nftables chains for %d devices, starting with %q: %w", len(batch), batch[0], err)
		}
	}
	return nil
}

// prepareIPChain adds the chain for IP packets before the first device, so that a gateway's packets do not pay for it.
func (f *HostFilter) prepareIPChain(deviceCount int) (err error) {
	if deviceCount > 0 && !f.hasIPChain {
		setCount := len(f.deviceSets)
		if err = f.addDropChain(f.ipTable, nftables.ChainHookPrerouting); err != nil {
			f.deviceSets = f.deviceSets[:setCount] // The set was part of the failed transaction.
		}
		f.hasIPChain = err == nil
	}
	return err
}

func markGuestFrame() []expr.Any {
	return []expr.Any{
		&expr.Immediate{Register: 1, Data: encodeGuestFramePriority()},
		&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: 1, SourceRegister: true},
	}
}

// RemoveDevice undoes AddDevices for one device, if it was called. The device need not exist any more.
func (f *HostFilter) RemoveDevice(name string) error {
	f.connection.DelChain(&nftables.Chain{Name: name, Table: f.deviceTable})
	err := f.connection.Flush()
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("delete nftables chain %q: %w", name, err)
	}
	return nil
}

// CoverDevices drops the frames of the TAP devices whose alias has aliasPrefix, and of the devices on top of them, by device index.
// On recent kernels the chain of AddDevices follows the name, so it does not mark the frames of a renamed device.
func (f *HostFilter) CoverDevices(links Links, aliasPrefix string) error {
	current := selectGuestDevices(links, aliasPrefix, lacksAddress)
	if err := f.prepareIPChain(len(current)); err != nil {
		return err
	}
	for _, isCovered := range []bool{true, false} {
		if err := f.updateDeviceSets(current, isCovered); err != nil {
			return err
		}
	}
	return nil
}

// updateDeviceSets adds the devices that only current has if isCovered, and otherwise deletes those that it lacks.
func (f *HostFilter) updateDeviceSets(current map[int]bool, isCovered bool) (err error) {
	included, excluded, updateSet := current, f.coveredDevices, f.connection.SetAddElements
	if !isCovered {
		included, excluded, updateSet = excluded, included, f.connection.SetDeleteElements
	}
	changed := slices.DeleteFunc(slices.Collect(maps.Keys(included)), func(index int) bool { return excluded[index] })
	for batch := range slices.Chunk(changed, maxBatchSize) {
		var elements []nftables.SetElement
		for _, index := range batch {
			elements = append(elements, nftables.SetElement{Key: binary.NativeEndian.AppendUint32(nil, uint32(index))})
		}
		for _, set := range f.deviceSets {
			err = errors.Join(err, updateSet(set, elements))
		}
		if err := errors.Join(err, f.connection.Flush()); err != nil {
			return fmt.Errorf("update the nftables sets for %d devices, starting with index %d: %w", len(batch), batch[0], err)
		}
		for _, index := range batch {
			if isCovered {
				f.coveredDevices[index] = true
			} else {
				delete(f.coveredDevices, index)
			}
		}
	}
	return nil
}

// addDropChain drops the frames that are marked or come from a covered device.
func (f *HostFilter) addDropChain(table *nftables.Table, hook *nftables.ChainHook) error {
	matchDevice, err := f.addDeviceSet(table)
	if err != nil {
		return err
	}
	drop := &expr.Verdict{Kind: expr.VerdictDrop}
	return f.addChain(nftables.Chain{Name: "guest-frames", Table: table, Hooknum: hook, Priority: nftables.ChainPriorityFirst},
		append(matchMetadata(expr.MetaKeyPRIORITY, encodeGuestFramePriority()...), drop), append(matchDevice, drop))
}

// addBridgeChain marks the frames that enter a bridge from a covered device. The IP and ARP hooks see only the bridge's index.
func (f *HostFilter) addBridgeChain(table *nftables.Table) error {
	matchDevice, err := f.addDeviceSet(table)
	if err != nil {
		return err
	}
	return f.addChain(nftables.Chain{Name: "guest-frames", Table: table, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFirst},
		append(matchDevice, markGuestFrame()...))
}

// addDeviceSet adds a set of the covered devices to table, and returns the expressions that match their frames.
func (f *HostFilter) addDeviceSet(table *nftables.Table) ([]expr.Any, error) {
	set := &nftables.Set{Table: table, Name: "guest-devices", KeyType: nftables.TypeIFIndex, KeyByteOrder: binaryutil.NativeEndian}
	if err := f.connection.AddSet(set, nil); err != nil {
		return nil, err
	}
	f.deviceSets = append(f.deviceSets, set)
	return []expr.Any{&expr.Meta{Key: expr.MetaKeyIIF, Register: 1}, &expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID}}, nil
}

// ReserveSourcePorts enforces reservation in the filter's own table, which no other program can flush.
func (f *HostFilter) ReserveSourcePorts(reservation PortReservation) error {
	return reservation.addChain(f.connection, f.ipTable)
}

func (f *HostFilter) addChain(chain nftables.Chain, rules ...[]expr.Any) error {
	return commitChain(f.connection, chain, rules...)
}

// commitChain adds chain to the transaction of connection, and commits it.
func commitChain(connection *nftables.Conn, chain nftables.Chain, rules ...[]expr.Any) error {
	queueChain(connection, chain, rules...)
	if err := connection.Flush(); err != nil {
		return fmt.Errorf("add nftables chain %q: %w", chain.Name, err)
	}
	return nil
}

func queueChain(connection *nftables.Conn, chain nftables.Chain, rules ...[]expr.Any) {
	chain.Type = nftables.ChainTypeFilter
	connection.AddChain(&chain)
	for _, rule := range rules {
		connection.AddRule(&nftables.Rule{Table: chain.Table, Chain: &chain, Exprs: rule})
	}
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
