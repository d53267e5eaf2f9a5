#!/usr/bin/env bash
# Prints target-280s for a ring of PEERS that stands for a part of one of 40,000: the hot keys and the
# ledger shrink with the ring, and the warm-up is the whole target's. See journal/target-at-full-size.md.
set -euo pipefail
jq --argjson peers "${1:?usage: scenario.sh PEERS}" '
  .name = "target-packed" | .peers = $peers | .warmup = "40s"
  | (.streams[] | select(.per_second) | .per_second) *= $peers / 40000
' "$(dirname "$0")/../../scenarios/target-280s.json"
