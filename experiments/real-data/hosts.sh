#!/bin/bash
# A ring with the default settings and one peer on each host.
#
#     hosts.sh prepare DIR HOST:PORT...   makes every home and the app's file. The first 19 hosts are the founders
#     hosts.sh start DIR N HOME           on host N, which has a copy of DIR: runs its peer in HOME
set -eu
program=${RINGCOHORT:-ringcohort} verb=$1 dir=$2 voters=19
shift 2
invite() { "$program" invite peer --steward "$dir/steward" --out "$dir/p$1" --advertise "$2"; }

case $verb in
prepare)
	hosts=("$@") founders=()
	mkdir -p "$dir"
	"$program" keygen steward --out "$dir/steward"
	for ((n = 0; n < voters; n++)); do invite $n "${hosts[n]}"; founders+=("$dir/p$n"); done
	"$program" init "${founders[@]}" --steward "$dir/steward" --out "$dir/charter.json"
	for ((n = voters; n < $#; n++)); do invite $n "${hosts[n]}"; done
	"$program" invite app app --steward "$dir/steward" --out "$dir/app.json" ;;
start)
	if [ ! -d "$2" ]; then
		cp -r "$dir/p$1" "$2"
		chmod -R go= "$2"
		(($1 >= voters)) || "$program" found --home "$2" --charter "$dir/charter.json"
	fi
	exec "$program" peer --home "$2" --capacity 20GB --no-port-mapping ;;
esac
