#!/usr/bin/env bash
# Prints target-storm with one thing made harder: `record` or `account` has ten times its traffic, or the `storm` takes a fifth of the peers.
# See journal/breaking-points.md.
set -euo pipefail
case ${1:-} in
record) change='(.streams[] | select(.name == "hot record" or .name == "hot record edits") | .per_second) *= 10' ;;
account) change='(.streams[] | select(.name == "hot transfers" or .name == "hot balance") | .per_second) *= 10' ;;
storm) change='.faults[0].share = 0.2 | .duration = "190s" | .windows += [{name: "refill", from: "100s", to: "190s"}]' ;;
*) echo "usage: harder.sh record|account|storm" >&2; exit 2 ;;
esac
jq "$change" "$(dirname "$0")/../../scenarios/target-storm.json"
