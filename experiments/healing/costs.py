#!/usr/bin/env python3
"""costs.py FILE PEERS SECOND... prints a peer's messages and microseconds of CPU a second, in the five seconds from each."""
import collections, sys
peers, slots = int(sys.argv[2]), [int(s) for s in sys.argv[3:]]
rows = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0]))
for line in open(sys.argv[1]):
    at, name, n, cost = line.split()
    for key in (name.removeprefix('C:'), 'all') + ('coordinators',) * name.startswith('C:'):
        rows[key][int(at)][0] += int(n) / 5 / peers
        rows[key][int(at)][1] += int(cost) / 5 / peers
print(f'{"":44}', *(f'{s:>13}' for s in slots))
for name in sorted(rows, key=lambda k: -max(rows[k][s][1] for s in slots))[:30] + sorted(k for k in rows if ('@' in k or ':' in k) and max(rows[k][s][0] for s in slots) > 0.02):
    print(f'{name:44}', *(f'{rows[name][s][0]:6.2f} {rows[name][s][1]:6.0f}' for s in slots))
