#!/usr/bin/env bash
# starve.sh RINGLAB NAME FEW FROM TO ARGS...: runs real peers on $CORES, but keeps them to the cores FEW from second FROM to second TO.
lab=$1 name=$2 few=$3 from=$4 to=$5; shift 5
rm -rf "$name" "$name.counts"; mkdir "$name.counts"
COUNTS=$PWD/$name.counts taskset -c "$CORES" "$lab" run --out "$name" "$@" >"$name.log" 2>&1 &
pid=$!
keep() { for peer in $(pgrep -P $pid); do taskset -apc "$1" "$peer" >/dev/null 2>&1; done; }
until pgrep -P $pid >/dev/null; do sleep 0.05; done
SECONDS=0
sleep "$from"
while [ $SECONDS -lt "$to" ]; do keep "$few"; [ $SECONDS -lt $((from + 3)) ] || sleep $((to - SECONDS)); done
keep "$CORES"
wait $pid
