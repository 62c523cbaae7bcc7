package datapathtest

import (
	"encoding/binary"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// OpenPacketSocket returns a socket that sends raw frames on a device of the calling thread's network namespace.
// With hasVirtioHeader, each frame needs PrependVirtioHeader, as a virtual machine's does.
func OpenPacketSocket(deviceName string, hasVirtioHeader bool) (fd int, err error) {
	device, err := net.InterfaceByName(deviceName)
	if err != nil {
		return 0, err
	}
	fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = unix.Bind(fd, &unix.SockaddrLinklayer{Ifindex: device.Index})
	if err == nil && hasVirtioHeader {
		err = unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1)
	}
	if err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// PrependVirtioHeader returns frame with a virtio-net header.
// A nonzero segmentSize requests the segmentation of a TCP frame without options.
func PrependVirtioHeader(frame []byte, segmentSize uint16) []byte {
	var header struct {
		Flags, GSOType                                       uint8
		HeaderLength, GSOSize, ChecksumStart, ChecksumOffset uint16
	}
	if segmentSize > 0 {
		header.Flags, header.ChecksumStart, header.ChecksumOffset = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, 34, 16
		header.GSOType, header.GSOSize, header.HeaderLength = unix.VIRTIO_NET_HDR_GSO_TCPV4, segmentSize, 54
	}
	encoded, err := binary.Append(nil, binary.NativeEndian, header)
	panicOnError(err)
	return append(encoded, frame...)
}
