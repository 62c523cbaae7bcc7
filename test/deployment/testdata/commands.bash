# shellcheck shell=bash
# Every script on a test machine starts by loading this file. It replaces the
# commands that need a package database, an init system or an SSH server.
# /mnt/NAME stands for the root directory of the machine NAME.
machine_root=/mnt/$HOSTNAME

dpkg() {
	if [[ $1 == --purge ]]; then
		"$machine_root/control/postrm" purge
		return
	fi
	[[ $1 == --install ]]
	local path
	dpkg-deb --control "$2" "$machine_root/control"
	dpkg-deb --extract "$2" "$machine_root/unpacked"
	# Like dpkg, replace each file atomically, because it may be in use.
	while read -r path; do
		mkdir -p "$machine_root/${path%/*}"
		mv "$machine_root/unpacked/$path" "$machine_root/$path"
	done < <(find "$machine_root/unpacked" -name share -prune -o -type f -printf '%P\n')
}

apt-get() {
	[[ $* == 'install --yes bird2' ]]
	type bird
}

scp() {
	local source path
	for source in "${@:1:$#-1}"; do
		path=${source#*:}
		[[ $path == /* ]] || path=/root/$path
		cp "/mnt/${source%%:*}$path" "${!#}"
	done
}

# A slow test machine can need more than the default timeout.
fabricctl() {
	command fabricctl --timeout 60s "$@"
}

get_unit_setting() {
	sed -n "s/^$2=-\?//p" "$machine_root/lib/systemd/system/$1.service"
}

start_unit() {
	[[ -e $(get_unit_setting "$1" AssertPathExists) ]]
	mkdir -p "/run/$(get_unit_setting "$1" RuntimeDirectory)"
	sh -c ". $machine_root$(get_unit_setting "$1" EnvironmentFile); exec $machine_root$(get_unit_setting "$1" ExecStart)" \
		>>"$machine_root/$1.log" 2>&1 &
	echo $! >"/run/$1.pid"
}

stop_unit() {
	kill "$(<"/run/$1.pid")"
	while [[ -e /proc/$(<"/run/$1.pid") ]]; do sleep 0.02; done
}

systemctl() {
	local unit
	[[ $1 != reboot ]] || reboot_machine
	for unit in "${@:2}"; do
		case $1:$unit in
		*:--now) ;;
		restart:bird) bird -f >>"$machine_root/bird.log" 2>&1 & ;;
		restart:libvirtd)
			stop_libvirtd
			start_libvirtd
			;;
		start:* | enable:*) start_unit "$unit" ;;
		stop:* | disable:*) stop_unit "$unit" ;;
		restart:*)
			stop_unit "$unit"
			start_unit "$unit"
			;;
		*) return 1 ;;
		esac
	done
}

# Exported variables carry over to the next script, as in one interactive shell.
cd || exit
touch .environment
# shellcheck source=/dev/null
. .environment
# shellcheck source=/dev/null
[[ -z ${HYPERVISOR:-} ]] || . /mnt/hypervisor.bash
trap 'export -p >~/.environment' EXIT
