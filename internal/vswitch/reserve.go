package vswitch

import (
	"fmt"

	"norvale.example/fabric/internal/vswitch/datapath"
)

// ReserveSourcePorts protects the source ports of the enrolled tunnel address until the host reboots, without running a switch.
func ReserveSourcePorts(credentialsDirectory string) error {
	addresses, err := readAddressFile(credentialsDirectory)
	if err != nil {
		return err
	}
	if !addresses.TunnelAddress.Addr().Is4() {
		return fmt.Errorf("%s has no IPv4 tunnel address (fabric-switch enroll saves it)", credentialsDirectory)
	}
	return datapath.NewSourcePortReservation(addresses.TunnelAddress).Persist()
}
