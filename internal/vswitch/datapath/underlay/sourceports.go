package underlay

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

const (
	// SourcePortCount is the number of UDP source ports among which tunnel flows are spread for ECMP.
	SourcePortCount = 8

	unprivilegedPortStartPath = "/proc/sys/net/ipv4/ip_unprivileged_port_start"
	reservationCheckInterval  = time.Second
)

// The UDP ports from which a switch sends are part of the wire format. IANA has
// not assigned them, and they are below the ports that bindresvport(3) and NFS choose.
const (
	firstPrivilegedSourcePort = 272
	lastPrivilegedSourcePort  = firstPrivilegedSourcePort + SourcePortCount - 1
)

// IsPrivilegedPort reports whether only a switch can send from port. Other ports below 1024 do not qualify:
// a running switch holds these ports, which keeps them from other users whatever the host's settings are.
func IsPrivilegedPort(port uint16) bool {
	return firstPrivilegedSourcePort <= port && port <= lastPrivilegedSourcePort
}

func (u *Underlay) openSourcePorts() error {
	for index := range uint16(SourcePortCount) {
		var port uint16
		if u.config.HasPrivilegedSourcePorts {
			port = firstPrivilegedSourcePort + index
		}
		sourcePort, err := netio.OpenSourcePort(netip.AddrPortFrom(u.config.Address.Addr(), port))
		if errors.Is(err, os.ErrPermission) {
			return fmt.Errorf("%w (the tunnel's source ports need CAP_NET_BIND_SERVICE; a lab can pass --unprivileged-tunnel)", err)
		}
		if err != nil {
			return fmt.Errorf("open tunnel source port: %w", err)
		}
		u.sourcePorts = append(u.sourcePorts, sourcePort)
	}
	if err := u.checkSourcePorts(); err != nil {
		u.config.Logger.Error("the host is not ready", "error", err)
	}
	return nil
}

// SendControlDatagram sends one of the switch's own datagrams at once, as network control traffic. A failure is a lost packet.
func (u *Underlay) SendControlDatagram(peer netio.Address, datagram []byte) {
	_ = u.sourcePorts[0].SendTo(datagram, peer)
}

// NewSourcePortReservation returns the reservation that keeps guests behind the host's NAT from sending or receiving as its switch,
// and local users other than root and switchUserID from sending as it.
func NewSourcePortReservation(tunnelAddress netip.AddrPort, switchUserID int) netio.PortReservation {
	return netio.PortReservation{
		Address: tunnelAddress.Addr(), FirstPort: firstPrivilegedSourcePort, LastPort: lastPrivilegedSourcePort, TunnelPort: tunnelAddress.Port(),
		UserID: uint32(switchUserID),
	}
}

// MaintainReservation restores the persistent reservation after a firewall has flushed it, for the last time in stop.
func (u *Underlay) MaintainReservation() (stop func()) {
	reservation, stopped := NewSourcePortReservation(u.config.Address, os.Geteuid()), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		if err := reservation.DeleteTranslations(); err != nil {
			u.config.Logger.Warn("the host may translate the tunnel's source ports", "error", err)
		}
		for isStopped, hasError := false, false; !isStopped; {
			select {
			case <-stopped:
				isStopped = true
			case <-time.After(reservationCheckInterval):
			}
			err := reservation.Persist()
			if err != nil && !hasError {
				u.config.Logger.Warn("the tunnel's source ports will not stay reserved during a restart", "error", err)
			}
			hasError = err != nil
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}

// checkSourcePorts returns an error while the host lets unprivileged users bind the source ports of a stopped switch.
func (u *Underlay) checkSourcePorts() error {
	if !u.config.HasPrivilegedSourcePorts {
		return nil
	}
	text, err := os.ReadFile(unprivilegedPortStartPath)
	if err != nil {
		return err
	}
	firstUnprivilegedPort, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf("parse %s: %w", unprivilegedPortStartPath, err)
	}
	if firstUnprivilegedPort <= lastPrivilegedSourcePort {
		return fmt.Errorf("net.ipv4.ip_unprivileged_port_start is %d, expected at least %d: "+
			"any user can bind the tunnel's source ports while the switch is stopped", firstUnprivilegedPort, lastPrivilegedSourcePort+1)
	}
	return nil
}
