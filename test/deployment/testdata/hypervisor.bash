# shellcheck shell=bash disable=SC2154 # commands.bash sets machine_root.
# What a machine needs to follow cloud-guests.md. The file $HYPERVISOR.bash adds virsh, prepare_libvirt, start_libvirtd and stop_libvirtd.

# The package's files appear at their real paths, because libvirt calls the hook without this environment.
prepare_hypervisor() {
	mkdir -p "$machine_root/overlay"
	mount -t overlay overlay -o "lowerdir=/etc,upperdir=$machine_root/etc,workdir=$machine_root/overlay" /etc
	mount -t overlay overlay -o "lowerdir=$machine_root/usr/bin:/usr/bin" /usr/bin
	printf '127.0.0.1 localhost\n192.0.2.11 host-1\n192.0.2.12 host-2\n' >/etc/hosts
	mkdir -p /etc/libvirt/qemu/autostart /var/lib/libvirt/images /mnt/images
	mount --bind /mnt/images /var/lib/libvirt/images
	prepare_libvirt
	start_libvirtd
}

# Only the files outside /run survive.
reboot_machine() {
	stop_libvirtd
	stop_unit fabric-libvirt
	stop_unit fabric-switch
	"$machine_root/control/postrm" purge
	rm -rf /run/fabric-libvirt /run/libvirt/*
	start_unit fabric-switch
	until ip link show up | grep -q ': fp'; do sleep 0.1; done # The unit's readiness.
	start_unit fabric-libvirt
	start_libvirtd
}

# shellcheck source=/dev/null
. "/mnt/$HYPERVISOR.bash"
