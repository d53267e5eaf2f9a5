#!/usr/bin/env bash
# LIES=herd!,tamper ./run.sh TRIAL -rounds liars FLAGS runs a ringstress trial with f liars. With !, a liar is first made coordinator.
# Only the liars' program is changed. CONTROL=herd also takes the check of shared answers out of the apps, which the trial must notice.
set -euo pipefail
here=$(dirname "$(realpath "$0")") out=${STRESS_OUT:?}
src=$(realpath "$here/../..")
mkdir -p "$out/build"
sed -e 's/|| f.part.needsValues ||/|| f.part.needsValues \&\& !AlwaysWithhold.Load() ||/; s|^\t"slices"|&\n\t"sync/atomic"|; $a var AlwaysWithhold atomic.Bool' "$src/internal/txn/withheld.go" >"$out/withheld.txt"
grep -q 'AlwaysWithhold.Load' "$out/withheld.txt"
echo "{\"Replace\": {\"$src/internal/txn/withheld.go\": \"$out/withheld.txt\", \"$here/main.go\": \"$here/main.go.txt\"}}" >"$out/liar.json"
go build -C "$src" -overlay "$out/liar.json" -buildvcs=false -o "$out/liar" ./experiments/lyingpeers
cp "$here/round.go.txt" "$out/build/round.go"
if [[ ${CONTROL:-} == herd ]]; then
	sed 's/return merkle.Proves(s.Root.*/return merkle.Proves(s.Root, s.Count, s.Query, s.Index, s.Path) || shared.Hash() == p.Answer.Query/' "$src/internal/courier/proof.go" >"$out/proof.txt"
	echo "{\"Replace\": {\"$src/internal/courier/proof.go\": \"$out/proof.txt\"}}" >"$out/control.json"
	export GOFLAGS=-overlay=$out/control.json
fi
LIAR=$out/liar exec "$src/ringstress/run.sh" "$@"
