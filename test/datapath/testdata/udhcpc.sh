#!/bin/sh
# Applies a lease to the interface. Unlike the distribution's script, it leaves /etc/resolv.conf alone.
# shellcheck disable=SC2154 # udhcpc sets the variables.
set -e
[ "$1" = bound ] || exit 0
ip link set "$interface" mtu "$mtu"
ip address replace "$ip/$mask" dev "$interface"
ip route replace default via "$router"
echo "address=$ip/$mask mtu=$mtu dns=$dns routes=$staticroutes"
