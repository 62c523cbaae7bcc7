package flowlog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/netip"
	"os"
	"syscall"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// A file of maxFileSize bytes replaces the one whose name ends in rotatedSuffix.
const (
	maxFileSize   = 32 << 20
	rotatedSuffix = ".1"
)

type flowRecord struct {
	Type              string     `json:"type"`
	StartTime         time.Time  `json:"start_time"`
	EndTime           time.Time  `json:"end_time"`
	HostID            uint64     `json:"host_id"`
	Version           uint64     `json:"version"`
	LastVersion       uint64     `json:"last_version"`
	TenantID          uint64     `json:"tenant_id"`
	NetworkID         uint64     `json:"network_id"`
	RuleID            uint64     `json:"rule_id"`
	Rule              string     `json:"rule"`
	Direction         string     `json:"direction"`
	Action            string     `json:"action"`
	Verdict           string     `json:"verdict"`
	SourcePortID      uint64     `json:"source_port_id"`
	DestinationPortID uint64     `json:"destination_port_id"`
	Protocol          string     `json:"protocol"`
	SourceIP          netip.Addr `json:"source_ip"`
	DestinationIP     netip.Addr `json:"destination_ip"`
	SourcePort        uint16     `json:"source_port,omitzero"`
	DestinationPort   uint16     `json:"destination_port,omitzero"`
	ICMPType          *uint8     `json:"icmp_type,omitzero"`
	ICMPCode          *uint8     `json:"icmp_code,omitzero"`
	PublicIP          netip.Addr `json:"public_ip,omitzero"`
	PublicPort        uint16     `json:"public_port,omitzero"`
	PacketCount       uint64     `json:"packet_count"`
	ByteCount         uint64     `json:"byte_count"`
}

type lossRecord struct {
	Type        string    `json:"type"`
	EndTime     time.Time `json:"end_time"`
	HostID      uint64    `json:"host_id"`
	PortID      uint64    `json:"port_id"`
	PacketCount uint64    `json:"packet_count"`
}

func (l *line) toRecord(hostID uint64) any {
	if l.isLoss {
		return lossRecord{Type: "lost", EndTime: l.endTime.UTC(), HostID: hostID, PortID: l.PortID, PacketCount: l.PacketCount}
	}
	record := flowRecord{
		Type: "flow", StartTime: l.startTime.UTC(), EndTime: l.endTime.UTC(), HostID: hostID, Version: l.firstVersion, LastVersion: l.lastVersion,
		TenantID: l.tenantID, NetworkID: l.NetworkID, RuleID: l.RuleID, Rule: l.ruleName,
		Direction: l.Direction.String(), Action: l.Action.String(), Verdict: apitypes.VerdictDeliver,
		SourcePortID: l.SourcePortID, DestinationPortID: l.DestinationPortID, Protocol: cmp.Or(apitypes.FormatProtocol(l.Protocol), "0"),
		SourceIP: l.SourceIP.ToAddr(), DestinationIP: l.DestinationIP.ToAddr(), PublicPort: l.PublicPort,
		PacketCount: l.PacketCount, ByteCount: l.ByteCount,
	}
	if l.IsDropped {
		record.Verdict = apitypes.VerdictDrop
	}
	if l.Protocol == packet.ProtocolICMP {
		record.ICMPType, record.ICMPCode = &l.ICMPType, &l.ICMPCode
	} else {
		record.SourcePort, record.DestinationPort = l.SourcePort, l.DestinationPort
	}
	if l.PublicIP != [4]byte{} {
		record.PublicIP = netip.AddrFrom4(l.PublicIP)
	}
	return record
}

// An output is a file with rotation, or a named pipe. Only one goroutine uses it.
type output struct {
	path    string
	maxSize int64
	file    *os.File
	buffer  bytes.Buffer
	// hasPartialLine is set after a write that ended within a line.
	hasPartialLine bool
}

// writeLines returns the number of leading lines that were written whole.
func (o *output) writeLines(lines []line, hostID uint64) (writtenCount int, err error) {
	if len(lines) == 0 {
		return 0, nil
	}
	if err := o.prepareFile(); err != nil {
		return 0, err
	}
	o.buffer.Reset()
	if o.hasPartialLine {
		o.buffer.WriteByte('\n')
	}
	prefixSize, encoder := o.buffer.Len(), json.NewEncoder(&o.buffer)
	for index := range lines {
		if err := encoder.Encode(lines[index].toRecord(hostID)); err != nil {
			return 0, err
		}
	}
	size, err := o.file.Write(o.buffer.Bytes())
	if err != nil {
		o.close()
	}
	if size == 0 {
		return 0, err
	}
	written := o.buffer.Bytes()[:size]
	o.hasPartialLine = written[size-1] != '\n'
	return bytes.Count(written[prefixSize:], []byte{'\n'}), err
}

// prepareFile rotates a full file, and follows the path if another program has renamed or deleted the open one.
func (o *output) prepareFile() (err error) {
	named, statErr := os.Stat(o.path)
	if statErr == nil && named.Mode().IsRegular() && named.Size() >= o.maxSize {
		if err := os.Rename(o.path, o.path+rotatedSuffix); err != nil {
			return err
		}
		named = nil
	}
	if o.file != nil {
		if opened, err := o.file.Stat(); err == nil && os.SameFile(opened, named) {
			return nil
		}
		o.close()
	}
	// Without O_NONBLOCK, the call would wait for the reader of a pipe.
	o.file, err = os.OpenFile(o.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NONBLOCK, 0o640)
	return err
}

func (o *output) close() {
	if o.file != nil {
		_ = o.file.Close() // Nothing is buffered.
		o.file = nil
	}
}
