#!/usr/bin/env python3
"""fold.py RING.pids [ARCS] gives each of the peers' samples in perf.data to the first kind of work that its stack matches.

It prints ms a second for every peer, for the busiest of each arc, which coordinates, and for the next 18, which vote.
"""
import collections
import re
import subprocess
import sys

KINDS = {
    'collecting': r'gcBgMark|gcAssist|bgsweep|bgscav',
    "checks: a proposal's certificate": r'Verify.*Observe.*(onProposal|consider)',
    "checks: a chain's certificate": r'Verify.*takeChain',
    'checks: ballots for reads': r'Verify.*Ballots.*/reads\.',
    'checks: ballots for blocks': r'Verify.*Ballots',
    'checks: others': r'edwards\.Verify',
    'signing': r'edwardsSigner',
    'packets: system calls': r'quietSocket\)',
    'the lab': r'wan\.\(\*(delay|polled|packetConn)|nap\.Sleep|pauseLog',
    'connections': r'crypto/tls|transport\.\(\*connection|quietConn',
    'sleeping and waking': r'kernelTimer|nap\.New|runtime\.(mcall|schedule|sysmon)',
    'syncs': r'store\.\(\*Store\)\.sync|logfs',
    'the store': r'store\.|pebble',
    'encoding and hashing': r'/wire\.',
    'running blocks and reads': r'/txn\.|/reads\.',
    'packets: sending': r'Endpoint\)\.(poll|Send)',
    'upkeep': r'/overlay\.|/placement\.',
    'agreement and routing': r'/blocksync\.|/replica\.|/node\.',
    'packets: receiving': r'socket\)\.(open|readAll)',
    'the rest': r'',
}
with open(sys.argv[1]) as file:
    peers = file.read().split()
script = subprocess.run('perf script -F pid,ip,sym --no-inline'.split(), capture_output=True, text=True, check=True).stdout
counts = {pid: collections.Counter() for pid in peers}
for sample in script.split('\n\n'):
    pid, _, stack = ' '.join(sample.split()).partition(' ')
    if pid in peers:
        counts[pid].update([next(kind for kind, pattern in KINDS.items() if re.search(pattern, stack)), 'all'])
arcs, ranked = int(sys.argv[2]) if len(sys.argv) > 2 else 2, sorted(counts.values(), key=lambda c: -c['all'])
print('  peer  coordinator  voter')
for kind in ['all', *KINDS]:
    print(*(f'{sum(c[kind] for c in role) / 20 / len(role):7.2f}' for role in (ranked, ranked[:arcs], ranked[arcs:19 * arcs])), kind)
