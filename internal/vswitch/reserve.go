package vswitch

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os/user"
	"strconv"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
)

// DefaultCredentialsDirectory is that of the packaged systemd unit.
const DefaultCredentialsDirectory = serviceDirectory + "/credentials"

// tunnelHolderPath is in the RuntimeDirectory of fabric-switch-tunnel.service.
const tunnelHolderPath = "/run/fabric-switch-tunnel/socket"

// serviceRuntimeDirectory is the RuntimeDirectory of fabric-switch.service. From the unit's first start, only its user has access.
const serviceRuntimeDirectory = "/run/fabric-switch"

func readTunnelAddress(credentialsDirectory string) (netip.AddrPort, error) {
	addresses, err := readAddressFile(credentialsDirectory)
	if err == nil && !addresses.TunnelAddress.Addr().Is4() {
		err = fmt.Errorf("%s has no IPv4 tunnel address (fabric-switch enroll saves it)", credentialsDirectory)
	}
	return addresses.TunnelAddress, err
}

// ReserveSourcePorts protects the source ports of the enrolled tunnel address until the host reboots, without running a switch.
// The switch's user is the owner of credentialsDirectory, which systemd sets at the first start. While that is root, it is userName, if not empty.
func ReserveSourcePorts(credentialsDirectory, userName string) error {
	address, err := readTunnelAddress(credentialsDirectory)
	if err != nil {
		return err
	}
	userID, err := getSwitchUserID(credentialsDirectory, userName)
	if err != nil {
		return err
	}
	return underlay.NewSourcePortReservation(address, userID).Persist()
}

func getSwitchUserID(credentialsDirectory, userName string) (int, error) {
	var status unix.Stat_t
	if err := unix.Stat(credentialsDirectory, &status); err != nil {
		return 0, fmt.Errorf("get the owner of %q: %w", credentialsDirectory, err)
	}
	if status.Uid != 0 || userName == "" {
		return int(status.Uid), nil
	}
	account, err := user.Lookup(userName)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(account.Uid)
}

// HoldTunnelPort keeps the tunnel socket of the switch with DefaultCredentialsDirectory open until ctx ends.
func HoldTunnelPort(ctx context.Context, logger *slog.Logger) error {
	return daemon.RunHolder(ctx, tunnelHolderPath, serviceRuntimeDirectory, func(hold func(fd int) error) {
		address, err := readTunnelAddress(DefaultCredentialsDirectory)
		if err == nil {
			err = underlay.BindTunnelAddress(address, hold)
		}
		if err != nil {
			logger.Warn("holding no tunnel port until the switch passes its socket", "error", err)
		}
	})
}

// GetTunnelHolderPath returns datapath.Config.TunnelHolderPath. Other switches on the machine must not replace the held socket.
func GetTunnelHolderPath(credentialsDirectory string) string {
	if credentialsDirectory == DefaultCredentialsDirectory || durable.IsSameFile(credentialsDirectory, DefaultCredentialsDirectory) {
		return tunnelHolderPath
	}
	return ""
}
