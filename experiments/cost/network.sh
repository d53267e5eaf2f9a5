#!/usr/bin/env bash
# network.sh DELAYLINE COMMAND...: runs a command in a network of its own, in which packets to 10.99.0.1 cross the delay line. It needs root.
set -euo pipefail
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
ip tuntap add slow mode tun
ip addr add 10.99.0.1/32 dev slow
ip link set slow up txqueuelen 10000
sysctl -qw net.ipv4.conf.slow.accept_local=1 net.ipv4.conf.{all,slow}.rp_filter=0
ip route add 10.99.0.1 dev slow src 10.99.0.1 table 100
ip rule add pref 20 lookup local
ip rule add pref 10 iif lo to 10.99.0.1 lookup 100
ip rule del pref 0
nice -n -10 "$1" slow &
trap 'kill $!' EXIT
"${@:2}"
