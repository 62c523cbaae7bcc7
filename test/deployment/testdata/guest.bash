# shellcheck shell=bash
# The guest of namespaces.bash. It does what the tutorial needs of cloud-init, and serves SSH until /mnt/images/stop appears.
set -eu
cd -P /var/lib/all-processes/self
echo "${PWD##*/}" >/mnt/images/guest.pid
cd /
mount -t tmpfs tmpfs /run
mkdir -p /run/{home/.ssh,upper,work}
mount -t overlay overlay -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work /etc
rm -f /etc/resolv.conf
touch /etc/resolv.conf
until ip link show up | grep -qw eth0; do sleep 0.01; done
udhcpc --interface eth0 --foreground --quit --now

# cloud-init makes one attempt.
metadata_url=http://169.254.169.254/openstack/latest
curl --silent --show-error --fail --max-time 10 "$metadata_url/meta_data.json" >/run/meta_data.json
hostname "$(jq -r .hostname /run/meta_data.json | cut -d. -f1)"
jq -r '.public_keys[]' /run/meta_data.json >/run/home/.ssh/authorized_keys
curl --silent --show-error --fail "$metadata_url/user_data" | grep -oP 'content: \K[^}]+' >/etc/greeting

echo 'debian:*:1999:1999::/run/home:/bin/sh' >>/etc/passwd
[[ -e /mnt/images/host-key ]] || dropbearkey -t ed25519 -f /mnt/images/host-key
dropbear -F -E -s -r /mnt/images/host-key &
until [[ -e /mnt/images/stop ]]; do sleep 0.05; done
kill $!
rm /mnt/images/stop
