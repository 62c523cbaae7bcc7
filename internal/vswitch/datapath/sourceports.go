package datapath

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

const unprivilegedPortStartPath = "/proc/sys/net/ipv4/ip_unprivileged_port_start"

// The UDP ports from which a switch sends are part of the wire format. IANA has
// not assigned them, and they are below the ports that bindresvport(3) and NFS choose.
const (
	firstPrivilegedSourcePort = 272
	lastPrivilegedSourcePort  = firstPrivilegedSourcePort + sourcePortCount - 1
)

// isPrivilegedTunnelPort reports whether only a switch can send from port. Other ports below 1024 do not qualify:
// a running switch holds these ports, which keeps them from other users whatever the host's settings are.
func isPrivilegedTunnelPort(port uint16) bool {
	return firstPrivilegedSourcePort <= port && port <= lastPrivilegedSourcePort
}

func (d *Datapath) openSourceSockets() error {
	for index := range uint16(sourcePortCount) {
		var port uint16
		if d.config.HasPrivilegedTunnelPort() {
			port = firstPrivilegedSourcePort + index
		}
		socket, err := netio.OpenSendSocket(netip.AddrPortFrom(d.config.TunnelAddress.Addr(), port))
		if errors.Is(err, os.ErrPermission) {
			return fmt.Errorf("%w (the tunnel's source ports need CAP_NET_BIND_SERVICE; a lab can pass --unprivileged-tunnel)", err)
		}
		if err != nil {
			return fmt.Errorf("open tunnel source port: %w", err)
		}
		d.sourceSockets = append(d.sourceSockets, socket)
	}
	if err := d.CheckSourcePorts(); err != nil {
		d.config.Logger.Error("the host is not ready", "error", err)
	}
	return nil
}

// NewSourcePortReservation returns the reservation that keeps guests behind the host's NAT from sending or receiving as its switch,
// and local users other than root and switchUserID from sending as it.
func NewSourcePortReservation(tunnelAddress netip.AddrPort, switchUserID int) netio.PortReservation {
	return netio.PortReservation{
		Address: tunnelAddress.Addr(), FirstPort: firstPrivilegedSourcePort, LastPort: lastPrivilegedSourcePort, TunnelPort: tunnelAddress.Port(),
		UserID: uint32(switchUserID),
	}
}

// maintainReservation restores the persistent reservation after a firewall has flushed it, for the last time in stop.
func (d *Datapath) maintainReservation() (stop func()) {
	reservation, stopped := NewSourcePortReservation(d.config.TunnelAddress, os.Geteuid()), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		if err := reservation.DeleteTranslations(); err != nil {
			d.config.Logger.Warn("the host may translate the tunnel's source ports", "error", err)
		}
		for isStopped, hasError := false, false; !isStopped; {
			select {
			case <-stopped:
				isStopped = true
			case <-time.After(tapCheckInterval):
			}
			err := reservation.Persist()
			if err != nil && !hasError {
				d.config.Logger.Warn("the tunnel's source ports will not stay reserved during a restart", "error", err)
			}
			hasError = err != nil
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}

// CheckSourcePorts returns an error while the host lets unprivileged users bind the source ports of a stopped switch.
func (d *Datapath) CheckSourcePorts() error {
	if !d.config.HasPrivilegedTunnelPort() {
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
