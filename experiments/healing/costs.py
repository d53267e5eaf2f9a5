#!/usr/bin/env python3
"""costs.py FILE PEERS SECOND... prints a peer's messages and microseconds of CPU a second, in the five seconds from each."""
import collections, sys
peers, slots = int(sys.argv[2]), [int(s) for s in sys.argv[3:]]
rows = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0]))
for line in open(sys.argv[1]):
    at, name, n, cost = line.split()
    for key in (name, 'all'):
        rows[key][int(at)][0] += int(n) / 5 / peers
        rows[key][int(at)][1] += int(cost) / 5 / peers
print(f'{"":24}', *(f'{s:>13}' for s in slots))
for name in sorted(rows, key=lambda k: -max(rows[k][s][1] for s in slots))[:30] + sorted(k for k in rows if '@' in k and max(rows[k][s][0] for s in slots) > 0.1 or k in ('(opened)', '(dialled)')):
    print(f'{name:24}', *(f'{rows[name][s][0]:6.1f} {rows[name][s][1]:6.0f}' for s in slots))
