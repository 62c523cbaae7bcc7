# shellcheck shell=bash disable=SC2154 # commands.bash sets machine_root.
# Imitates libvirt 9.0 for one domain, with the same calls of the hook and the same files. The guest is a process in its own namespaces.
definition=/etc/libvirt/qemu/web.xml
autostart_link=/etc/libvirt/qemu/autostart/web.xml
status_file=/run/libvirt/qemu/web.xml
live_definition=/mnt/images/live.xml
all_processes=/var/lib/all-processes # The test's own /proc, which the machine's hides.

prepare_libvirt() {
	mkdir -p /run/libvirt/qemu "$all_processes"
	umount --lazy /proc
	mount --bind /proc "$all_processes"
	mount -t proc proc /proc
	echo "<domain><name>web</name><uuid>$(</proc/sys/kernel/random/uuid)</uuid></domain>" >~/base.xml
}

start_libvirtd() {
	mkdir -p /run/libvirt/qemu
	if [[ -e $status_file ]]; then
		call_hook reconnect begin || virsh destroy
	elif [[ -e $autostart_link ]]; then
		virsh start
	fi
}

stop_libvirtd() { :; }

call_hook() {
	env -i /etc/libvirt/hooks/qemu.d/fabric web "$1" "$2" - <"$live_definition"
}

write_status() {
	echo "<domstatus><job type='none' async='$1'/></domstatus>" >"$status_file.new"
	mv "$status_file.new" "$status_file"
}

# Runs a command in the namespaces of the process whose id is in a file.
enter_process() {
	local directory
	directory=$all_processes/$(<"$1")/ns
	nsenter --net="$directory/net" --mount="$directory/mnt" --uts="$directory/uts" "${@:2}"
}

run_on_machine() {
	enter_process "/mnt/$1/init.pid" env HOSTNAME="$1" HOME="/mnt/$1/root" bash -ec ". /mnt/commands.bash; $2"
}

run_in_guest() {
	enter_process /mnt/images/guest.pid "$@"
}

# Gives the guest a device on this machine's TAP device, in place of its former one.
attach_guest() {
	local device mac addresses
	device=$(grep -oP 'source dev="\K\w+' "$live_definition")
	mac=$(grep -oP 'mac address="\K[^"]+' "$live_definition")
	addresses=$(run_in_guest ip -4 -oneline address show scope global | awk '{print $4}')
	ip link add link "$device" name incoming address "$mac" netns "$all_processes/$(</mnt/images/guest.pid)/ns/net" type macvlan mode private
	run_in_guest bash -ec "ip link delete eth0 2>/dev/null || true; ip link set incoming name eth0 up
		[[ -z '$addresses' ]] || { ip address add '$addresses' dev eth0; ip route add default via 10.0.0.1; }"
}

release_domain() {
	rm -f "$status_file"
	call_hook stopped end
	call_hook release end
}

prepare_domain() {
	call_hook prepare begin || { release_domain && return 1; }
	write_status none
}

start_domain() {
	cp "$definition" "$live_definition"
	prepare_domain || return
	rm -f /mnt/images/guest.pid
	unshare --net --mount --uts bash /mnt/guest.bash >>"$machine_root/guest.log" 2>&1 &
	until [[ -s /mnt/images/guest.pid ]]; do sleep 0.01; done
	attach_guest
}

stop_domain() {
	run_in_guest ip link delete eth0
	touch /mnt/images/stop
	while [[ -e /mnt/images/stop ]]; do sleep 0.01; done
	release_domain
}

migrate_domain() {
	local destination=${!#}
	destination=${destination#qemu+ssh://} && destination=${destination%/system}
	write_status 'migration out'
	if ! run_on_machine "$destination" 'call_hook migrate begin; prepare_domain'; then
		write_status none
		return 1
	fi
	if [[ $* == *--bandwidth* ]]; then
		touch /run/libvirt/transfer
		while [[ -e /run/libvirt/transfer ]]; do sleep 0.01; done
		run_on_machine "$destination" release_domain
		write_status none
		return 1
	fi
	run_on_machine "$destination" attach_guest
	release_domain
	[[ $* != *--undefinesource* ]] || rm -f "$definition" "$autostart_link"
}

virsh() {
	case $1 in
	define) cp "$2" "$definition" ;;
	autostart) ln -s "$definition" "$autostart_link" ;;
	start) start_domain ;;
	shutdown | destroy) stop_domain ;;
	migrate) migrate_domain "$@" ;;
	list) [[ ! -e $status_file ]] || echo web ;;
	domstate) [[ -e $status_file ]] || echo 'shut off' ;;
	domjobinfo) [[ ! -e /run/libvirt/transfer ]] || echo 'Data processed' ;;
	domjobabort) rm /run/libvirt/transfer ;;
	*) return 1 ;;
	esac
}
