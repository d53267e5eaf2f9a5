#!/usr/bin/env python3
"""idle.py RINGCOHORT [PORT] gives the CPU and wake-ups of 48 idle peers by role, with nothing of the lab around them. It takes 2.5 minutes."""
import collections
import glob
import json
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import time

PEERS, SETTLE, SPAN = 48, 45, 90
program, port, ring = str(pathlib.Path(sys.argv[1]).resolve()), int((sys.argv + [23100])[2]), tempfile.mkdtemp(dir='.')
homes = [f'p{i}' for i in range(PEERS)]


def run(*args):
    return subprocess.run([program, *args], cwd=ring, check=True, capture_output=True, text=True).stdout


def usage(peer):
    tasks = [pathlib.Path(t) for t in glob.glob(f'/proc/{peer.pid}/task/*')]
    return (sum(int((t / 'schedstat').read_text().split()[0]) for t in tasks) / 1e6,
            sum(int(re.search(r'\nvoluntary_ctxt_switches:\s+(\d+)', (t / 'status').read_text())[1]) for t in tasks))


run('keygen', 'steward', '--out', 'steward')
for i, home in enumerate(homes):
    run('invite', 'peer', '--steward', 'steward', '--out', home, *['--advertise', f'127.0.0.1:{port + i}'] * (i % 3 == 0))
run('init', *homes, '--steward', 'steward', '--out', 'charter.json')
for home in homes:
    run('found', '--home', home, '--charter', 'charter.json')
peers = [subprocess.Popen([program, 'peer', '--home', home, '--no-port-mapping', '--capacity', '100MB'], cwd=ring, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL) for home in homes]
try:
    time.sleep(SETTLE)
    first = [usage(peer) for peer in peers]
    time.sleep(SPAN)
    roles = collections.defaultdict(list)
    for i, last in enumerate([usage(peer) for peer in peers]):
        arcs = json.loads(run('status', '--home', homes[i], '--json'))['arcs'] or []
        role = ('+'.join(sorted(arc['role'] for arc in arcs)) or 'no arc') + (', public' if i % 3 == 0 else ', behind NAT')
        for name in role, 'all':
            roles[name].append([(b - a) / SPAN for a, b in zip(first[i], last)])
    for role, rows in sorted(roles.items()):
        cpu, wakes = (sum(column) / len(rows) for column in zip(*rows))
        print(f'{role:24} {len(rows):3} peers {cpu:5.2f} ms/s {wakes:5.1f} wake-ups/s')
finally:
    for peer in peers:
        peer.kill()
        peer.wait()
    shutil.rmtree(ring)
