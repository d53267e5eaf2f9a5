#!/bin/bash
# import.sh DIR KEYS [VALUE_BYTES] founds four peers in DIR, times an import and an export of so many keys, compares the two files, and removes DIR.
# With SEED set, it kills the import and the peers again and again first. RINGCOHORT is the program, and PORT the first port.
set -eu
dir=$1 keys=$2 bytes=${3:-20} program=${RINGCOHORT:-ringcohort}
ring() { "$(dirname "$0")/ring.py" "$dir" "$@"; }
timed() { /usr/bin/time -f "$1: s=%e cpu_s=%U+%S peak_kb=%M" "$program" "$@" --app "$dir/app.json" 2>&1 | tail -n 3; }
lines() { awk -v keys="$keys" -v bytes="$bytes" -v mark="$1" 'BEGIN { for (i = 0; i < keys; i++) printf "{\"key\":\"%s/%012d\",\"value\":\"%0" bytes "d\"}\n", mark, i, i }'; }

ring found "${PORT:-7610}" 4 1
trap 'ring kill all; rm -r "$dir"' EXIT
lines k >"$dir/in.jsonl"
sleep 2
if [ -z "${SEED:-}" ]; then
	timed import "$dir/in.jsonl"
else
	RANDOM=$SEED
	lines j | "$program" import --app "$dir/app.json" 2>&1 | tail -n 1
	for _ in 1 2 3 4; do
		: >"$dir/import.log"
		"$program" import --replace "$dir/in.jsonl" --app "$dir/app.json" 2>"$dir/import.log" &
		until grep -Eq "^(deleted|imported|wrote)" "$dir/import.log" || ! kill -0 $!; do sleep 0.2; done
		sleep $((RANDOM % ${GAP:-10}))
		victims=$((RANDOM % 3 ? RANDOM % 4 : -1))
		((victims >= 0)) || victims="0 1 2 3"
		ring kill $victims
		sleep $((RANDOM % 3))
		kill -9 $! 2>/dev/null || true
		echo "killed $victims and the import at: $(tail -n 1 "$dir/import.log")"
		for n in $victims; do ring start "$n"; done
		ring follow 0 >/dev/null
	done
	timed import --replace "$dir/in.jsonl"
fi
ring stats 1
timed export --out "$dir/out.jsonl"
sed 's/[ \t]*$//' "$dir/out.jsonl" | cmp - "$dir/in.jsonl" && echo "the export is the file"
