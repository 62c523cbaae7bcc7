package vswitch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
)

// systemdDirectory exists only if systemd has booted the machine: see sd_booted(3).
const systemdDirectory = "/run/systemd/system"

// bindDuringEnrollment calls register while no other user can receive at the tunnel address, to which peers send from then on.
// If this process has bound it, it afterwards passes the socket to config.KeepTunnelSocket.
func bindDuringEnrollment(config EnrollConfig, register func() error) error {
	isBound := false
	err := underlay.BindTunnelAddress(config.TunnelAddress, func(fd int) error {
		isBound = true
		err := register()
		if err == nil && config.KeepTunnelSocket != nil {
			config.KeepTunnelSocket(fd)
		}
		return err
	})
	if isBound {
		return err
	}
	// The switch or the holder may have the port, and a privileged one needs no protection.
	if errors.Is(err, unix.EADDRINUSE) {
		if err := checkSocketOwners(config); err != nil {
			return err
		}
	}
	return register()
}

// checkSocketOwners returns an error if a user who cannot be the switch's has a UDP socket at the tunnel address.
func checkSocketOwners(config EnrollConfig) error {
	trustedIDs := []uint64{0, uint64(os.Geteuid())}
	for _, path := range []string{config.CredentialsDirectory, serviceDirectory, filepath.Dir(tunnelHolderPath)} {
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil {
			trustedIDs = append(trustedIDs, uint64(status.Uid))
		}
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	sockets, err := files.NetUDP()
	ipv6Sockets, _ := files.NetUDP6() // The kernel may lack IPv6.
	for _, socket := range append(sockets, ipv6Sockets...) {
		address, _ := netip.AddrFromSlice(socket.LocalAddr)
		isCovered := socket.LocalAddr.IsUnspecified() || address.Unmap() == config.TunnelAddress.Addr()
		if isCovered && socket.LocalPort == uint64(config.TunnelAddress.Port()) && !slices.Contains(trustedIDs, socket.UID) {
			return fmt.Errorf("user id %d has bound the tunnel address %s, and would receive the tenants' packets: "+
				"end that process, which `ss -uapn sport = %d` shows, or choose another port", socket.UID, config.TunnelAddress, socket.LocalPort)
		}
	}
	return err
}

// PassToTunnelHolder starts the packaged holder, and gives it the tunnel socket of a new enrollment in credentialsDirectory.
// It does nothing for a switch that the holder does not serve.
func PassToTunnelHolder(ctx context.Context, credentialsDirectory string, fd int) error {
	if _, err := os.Stat(systemdDirectory); err != nil || GetTunnelHolderPath(credentialsDirectory) == "" {
		return nil //nolint:nilerr // The machine has no unit to start.
	}
	if output, err := exec.CommandContext(ctx, "systemctl", "--no-ask-password", "start", "fabric-switch-tunnel.service").CombinedOutput(); err != nil {
		return fmt.Errorf("start fabric-switch-tunnel.service: %w: %s", err, output)
	}
	// The switch's workers can share only a socket of their own user, who is the holder's.
	var status unix.Stat_t
	if err := unix.Stat(tunnelHolderPath, &status); err != nil {
		return fmt.Errorf("%s: %w", tunnelHolderPath, err)
	}
	holder, err := daemon.DialHolder(tunnelHolderPath)
	if err != nil {
		return err
	}
	defer holder.Close()
	// While the holder serves a running switch, the unread message keeps the socket open.
	return errors.Join(unix.Fchown(fd, int(status.Uid), int(status.Gid)), holder.PutDescriptor(fd))
}
