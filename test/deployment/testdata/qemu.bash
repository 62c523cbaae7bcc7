# shellcheck shell=bash disable=SC2154 # commands.bash sets machine_root.
# A real libvirtd on each machine. QEMU emulates the CPU, so the test needs no KVM.

prepare_libvirt() {
	local index
	mkdir -p "$machine_root"/{libvirt-run,libvirt-log} /run/libvirt
	mount --bind "$machine_root/libvirt-run" /run/libvirt
	mount --bind "$machine_root/libvirt-log" /var/log/libvirt
	mount -t sysfs sysfs /sys # It shows the devices of the network namespace that mounts it.
	mount -t tmpfs tmpfs /var/cache/libvirt
	rm -f /etc/libvirt/qemu/networks/autostart/*
	echo "host_uuid = \"$(</proc/sys/kernel/random/uuid)\"" >/etc/libvirt/libvirtd.conf
	echo 'auth_unix_rw = "none"' >>/etc/libvirt/libvirtd.conf
	printf '%s\n' 'user = "root"' 'group = "root"' 'security_driver = "none"' 'namespaces = []' 'cgroup_controllers = []' \
		'remember_owner = 0' 'dynamic_ownership = 0' 'stdio_handler = "file"' >/etc/libvirt/qemu.conf
	# All network namespaces share /dev/tapINDEX, so each machine needs its own range of interface indexes.
	for ((index = 0; index < ${HOSTNAME#host-} * 40; index++)); do
		printf 'link add name spacer type bridge\nlink delete spacer\n'
	done | ip -batch -
	[[ -e /mnt/images/web.qcow2 ]] || qemu-img create -q -f qcow2 -F raw -b "$GUEST_IMAGE/disk.img" /mnt/images/web.qcow2
	cat >~/base.xml <<END
<domain type='qemu'>
  <name>web</name>
  <memory unit='MiB'>512</memory>
  <vcpu>2</vcpu>
  <os>
    <type arch='x86_64'>hvm</type>
    <kernel>$GUEST_IMAGE/vmlinuz</kernel>
    <initrd>$GUEST_IMAGE/initrd</initrd>
    <cmdline>root=/dev/vda rw console=ttyS0</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    <disk type='file'>
      <driver name='qemu' type='qcow2'/>
      <source file='/var/lib/libvirt/images/web.qcow2'/>
      <target dev='vda' bus='virtio'/>
    </disk>
    <serial type='pty'><log file='/var/log/libvirt/console.log' append='on'/></serial>
    <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
  </devices>
</domain>
END
}

start_libvirtd() {
	libvirtd --pid-file /run/libvirt/daemon.pid >>"$machine_root/libvirtd.log" 2>&1 &
	echo $! >/run/libvirtd.pid
	until command virsh list >/dev/null 2>&1; do sleep 0.1; done
}

stop_libvirtd() {
	stop_unit libvirtd
}

# The other machine's socket replaces SSH. libvirt cannot tell that a bind mount is shared storage.
virsh() {
	if [[ $1 != migrate ]]; then
		command virsh "$@"
		return
	fi
	local destination=${!#}
	destination=${destination#qemu+ssh://}
	command virsh "${@:1:$#-1}" "qemu+unix:///system?socket=/mnt/${destination%/system}/libvirt-run/libvirt-sock" --unsafe
}
