#!/usr/bin/env bash
# Times the Go client, Node and Chromium against a dev ring that is 80 ms away, in a network that has no way out.
# As root, after `npm ci` in clients/typescript: experiments/browser/run.sh [RUNS [LOSS_PERCENT [FLAGS_OF_DEV...]]]
set -euo pipefail
script=$(realpath "$0")
cd "$(dirname "$script")/../../clients/typescript"
if [ $$ != 1 ]; then
  npm run --silent pretest
  go build -o build/beside ../../experiments/browser/main.go
  exec unshare --net --pid --kill-child --mount-proc "$script" "$@"
fi
ip link set lo up
ip tuntap add far mode tun
ip address add 10.0.0.1/24 dev far
ip link set far txqueuelen 10000 up
sysctl -q net.ipv4.conf.all.route_localnet=1
build/beside line 40ms "${2:-0}" &
# What group 1 sends to a peer goes round by that line. The clients run in it, and the peers do not.
nft -f - <<'RULES'
table ip line {
  chain leave { type nat hook output priority -100; meta skgid 1 th dport 10000-30999 dnat to 10.0.0.2; }
  chain sign { type nat hook postrouting priority 100; oifname far snat to 10.0.0.1; }
  chain arrive { type nat hook prerouting priority -100; iifname far dnat to 127.0.0.1; }
}
RULES
node "build/${MEASURE:-measure}.js" "${1:-3}" "${@:3}"
