#!/usr/bin/env bash
# ./run.sh [TRIAL [FLAGS]]      builds the programs and runs one trial, as root. See README.md.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
src=$(realpath "${RINGCOHORT_SRC:-$here/..}")
out=${STRESS_OUT:-$(mktemp -d)}
for tool in go ip nft nsenter unshare; do
	command -v $tool >/dev/null || { echo "$tool is missing: apt-get install iproute2 nftables util-linux" >&2; exit 2; }
done
mkdir -p "$out/build"
cp "$here"/*.go "$here"/go.{mod,sum} "$out/build/"
go mod edit -C "$out/build" -replace "github.com/lanternfield/ringcohort=$src"
overlay=()
if [[ "$*" =~ clocks|ages|naps|eons|oversleep|oldcheckpoint|unattended|datedids|erasure ]]; then
	# Go ignores faketime. So these programs get a package time that adds the errors in the file that RINGSTRESS_CLOCK names.
	# Since leaves the error out for a plain wall time, because the peer measures the kernel's stamps on packets with it.
	time=$(go env -C "$src" GOROOT)/src/time
	sed -e 's/^\tsec, nsec, mono := runtimeNow()$/&\n\tsec, mono = sec+wrongBy[0], mono+wrongBy[1]/; s/runtimeNano()-startNano/&+wrongBy[1]/' -e 's/^\treturn Now().Sub(t)$/& - Duration(wrongBy[0])*Second/' "$time/time.go" >"$out/build/time.go.txt"
	grep -q wrongBy "$out/build/time.go.txt"
	echo "{\"Replace\": {\"$time/time.go\": \"$out/build/time.go.txt\", \"$time/wrong.go\": \"$here/wrongclock.go.txt\"}}" >"$out/build/overlay.json"
	overlay=(-overlay "$out/build/overlay.json")
	export RINGSTRESS_CLOCKS=1
fi
go build -C "$src" "${overlay[@]}" -buildvcs=false -o "$out/ringcohort" ./cmd/ringcohort
go build -C "$out/build" "${overlay[@]}" -mod=mod -buildvcs=false -o "$out/ringstress" .
if [[ "$*" =~ npm ]]; then
	npm ci --silent --prefix "$src/clients/typescript"
	export RINGSTRESS_NPM=$src/clients/typescript/dist/node.js
fi
release=
if [[ ${1:-} =~ ^(stop|upgrade|atonce|midway|laggards)$ ]]; then
	declare -A commits=([0.1]=ec1a25e [0.2]=d6ef6ac [0.3]=c23e584 [0.4]=3baa0ff9 [0.5]=4fdf3b8f)
	[[ "$*" =~ -from[\ =]([0-9.]+) ]] && from=${BASH_REMATCH[1]}
	release=${commits[${from:-0.5}]}
fi
if [[ -n $release ]]; then
	mkdir -p "$out/earlier"
	git -C "$here/.." archive $release | tar -x -C "$out/earlier"
	go build -C "$out/earlier" -buildvcs=false -o "$out/ringcohort.old" ./cmd/ringcohort
	go mod edit -C "$out/build" -replace "github.com/lanternfield/ringcohort=$out/earlier"
	go build -C "$out/build" -tags earlier -mod=mod -buildvcs=false -o "$out/ringstress.old" .
fi
echo "logs and histories: $out"
# All traffic stays in a fresh network namespace with no way out. It, and any mounts, vanish with their processes.
# Linux may share the cores by session, and each peer has its own. So the harness, which carries their packets, needs one too. It ends with setsid.
STRESS_OUT=$out exec setsid --fork --wait setpriv --pdeathsig KILL unshare --net --mount "$out/ringstress" "${@:-promises}"
