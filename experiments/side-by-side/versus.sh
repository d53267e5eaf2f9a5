#!/usr/bin/env bash
# Runs each work once on the named systems, each in its best known setup.
#
#     versus.sh ringcohort etcd
declare -A in_flight=(
	[ringcohort.put]=8192 [ringcohort.transfer]=1024 [ringcohort.get]=16384
	[etcd.put]=4096 [etcd.transfer]=1024 [etcd.get]=16384
)
stolen() { awk 'NR == 1 { print $9 }' /proc/stat; }
for work in put transfer get; do
	for system; do
		before=$(stolen)
		if ./ringlab versus --out out/versus --rounds 1 --duration 6s --warm-up 2s --modes 'via all members' --procs 2 \
			--systems "$system" --works $work --in-flight "${in_flight[$system.$work]}" >versus.log 2>&1; then
			echo "$system $work stolen $((($(stolen) - before) / 100)) s" \
				"$(jq -c ".$system.$work | {per_s, p50_ms, p99_ms, cpu_ms, server_cores, done, failures}" out/versus/versus.json)"
		else
			tail -n 2 versus.log
		fi
	done
done
