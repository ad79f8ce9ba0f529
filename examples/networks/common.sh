# Functions for the scripts in this directory, each of which builds a network around one nsfr router and opens a shell on that router.
# Sourcing this file restarts the script in new user, mount, network and PID namespaces. So it needs no root, the network has no
# link to the outside, and all of its processes end with the shell.
set -euo pipefail

if [ $$ != 1 ] || [ -z "${NSFR_EXAMPLES:-}" ]; then
	NSFR_EXAMPLES=$(realpath "$(dirname "$0")/..")
	export NSFR_EXAMPLES PATH=$NSFR_EXAMPLES/../bin:$PATH:/usr/sbin:/sbin
	fail() { echo "${0##*/}: $1" >&2; exit 1; }
	command -v nsfr > /dev/null || fail "nsfr is missing: run go build -o bin/nsfr ./cmd/nsfr"
	for program in /usr/lib/frr/zebra vtysh ip ping unshare nsenter; do
		command -v $program > /dev/null || fail "$program is missing: install the packages frr, iproute2, iputils-ping and util-linux"
	done
	unshare=(unshare --map-root-user --net --pid --mount-proc --kill-child)
	"${unshare[@]}" true || fail "this system does not let user $(id -un) create namespaces"
	script=$(realpath "$0") directory=$(mktemp -d -t nsfr-network-XXXXXX)
	trap 'rm -rf "$directory"' EXIT
	cd "$directory"
	"${unshare[@]}" bash "$script"
	exit
fi

mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /etc/frr
mkdir /run/bin /run/frr
PATH=/run/bin:$PATH
ip link set lo up
unset NSFR_STATE_DIRECTORY NSFR_HOST

# "on NODE COMMAND..." runs a command on another node. There, vtysh connects to that node's FRR.
cat > /run/bin/on <<'END'
#!/bin/sh
if [ $# -lt 2 ] || [ ! -e "/run/netns/$1" ]; then
	echo "usage: on NODE COMMAND..., where NODE is one of:" $(ls /run/netns) >&2
	exit 2
fi
export NODE="$1"
shift
exec nsenter --net="/run/netns/$NODE" unshare --uts sh -c 'hostname "$NODE" && exec "$@"' on "$@"
END
cat > /run/bin/vtysh <<END
#!/bin/sh
[ -d "/etc/frr/\${NODE:-none}" ] || { echo "this node runs no FRR: use on NODE vtysh" >&2; exit 2; }
exec $(command -v vtysh) --pathspace "\$NODE" "\$@"
END
chmod +x /run/bin/*
hash -r
# FRR refuses to run as a user who is not in the group frrvty, and only the group 0 exists in this user namespace.
printf 'root:x:0:\nfrrvty:x:0:root\n' > /run/group
mount --bind /run/group /etc/group

# add_nodes NODE...
add_nodes() {
	for node; do
		ip netns add "$node"
		on "$node" sh -ec 'ip link set lo up; cd /proc/sys/net
			echo 1 | tee ipv4/ip_forward > ipv6/conf/all/forwarding
			echo 0 | tee ipv4/conf/all/rp_filter ipv4/conf/default/rp_filter > ipv6/conf/default/accept_dad'
	done
}

# add_addresses NODE DEVICE [ADDRESS/LENGTH...] also sets the device up.
add_addresses() {
	on "$1" ip link set "$2" up
	for address in "${@:3}"; do on "$1" ip address add "$address" dev "$2"; done
}

# connect_router DEVICE NODE NODE_DEVICE [NODE_ADDRESS/LENGTH...] cables a device of the nsfr router, which sets its own addresses.
connect_router() {
	ip link add "$1" type veth peer name "$3" netns "$2"
	add_addresses "${@:2}"
}

# connect_nodes NODE DEVICE ADDRESS/LENGTH NODE DEVICE ADDRESS/LENGTH
connect_nodes() {
	on "$1" ip link add "$2" type veth peer name "$5" netns "$4"
	add_addresses "${@:1:3}"
	add_addresses "${@:4:3}"
}

# start_frr NODE DAEMON... reads the config from standard input.
start_frr() {
	mkdir "/etc/frr/$1" "/run/frr/$1"
	touch "/etc/frr/$1/vtysh.conf"
	cat > "/etc/frr/$1/frr.conf"
	for daemon in zebra "${@:2}"; do
		# Each daemon creates a directory in /var/tmp/frr, which belongs to the system's FRR.
		on "$1" unshare --mount sh -ec 'mount -t tmpfs tmpfs /var/tmp; exec "$@"' sh "/usr/lib/frr/$daemon" --daemon --pathspace "$1" \
			--user root --group root --vty_port 0 --config_file /dev/null --log "file:/run/frr/$1/$daemon.log" --limit-fds 1024 \
			< /dev/null 2> /run/frr/errors || { cat /run/frr/errors >&2; return 1; }
	done
	on "$1" vtysh --inputfile "/etc/frr/$1/frr.conf" < /dev/null
}

# open_shell ROUTER_NAME
open_shell() {
	echo "This shell is on the router $1, in $PWD. exit removes the network and that directory."
	PS1="$1\$ " exec bash --norc
}
