#!/usr/bin/env bash
# Runs the storm of home-storm on 320 real peers with each build in turn, and prints a line of figures for each.
# The first working version cannot declare data, so the scenario has none. Each call in a checkout takes the next seed.
#
#     versions.sh FIRST_SEED RINGLAB...
set -u
seed=$(cat .seed-versions 2>/dev/null || echo "$1")
echo $((seed + 1)) >.seed-versions
shift

out=$(mktemp -d -p .)
trap 'rm -rf "$out"' EXIT
jq 'del(.declared_per_peer) | .duration = "105s" | .windows |= .[:2]' "$(dirname "$0")/../../scenarios/home-storm.json" >"$out/storm.json"
for ringlab; do
	rm -rf "$out/run"
	timeout 400 "$ringlab" run "$out/storm.json" --seed "$seed" --data "$out/data" --out "$out/run" >"$out/log" 2>&1
	echo "$ringlab seed $seed exit $?"
	jq -r 'def waits: "\(.p50_ms)/\(.p99_ms) -\(.offered - .answered)/\(.offered)";
		(.windows.storm | "warm W \(.write | waits) R \(.read | waits) cold W \(.cold.write | waits) all W \(.all.write.p99_ms) R \(.all.read.p99_ms)"),
		"cpu \(.cpu_ms_per_peer_s) MiB \(.memory_mib_per_peer) outage \(.longest_outage_s)"' "$out/run/report.json" || tail -n 4 "$out/log"
	grep -iE '^\w+ +(broken|undecided)' "$out/log" | tr -s ' ' | cut -c 1-100
done
