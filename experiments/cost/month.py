#!/usr/bin/env python3
"""month.py RINGLAB SCENARIO gives what 30 days would cost a peer in each role, from the last minute of a real run of 190 s."""
import collections
import glob
import json
import os
import pathlib
import re
import shutil
import subprocess
import sys
import time

FROM, TO, MONTH = 120, 180, 30 * 86400
run = f'run {sys.argv[2]} --peers 80 --client-rate 300 --out month --data disks --history month.jsonl'
with open('month.log', 'w') as log:
    lab = subprocess.Popen([sys.argv[1], *run.split()], stdout=log, stderr=log)


def text(path):
    return pathlib.Path(path).read_text()


def usage_at(second):
    """Each peer's seconds on a core, and the bytes that it has written to the disk."""
    while f'at={second}s' not in text('month.log') and lab.poll() is None:
        time.sleep(0.1)
    found = {}
    for pid in (p for path in glob.glob(f'/proc/{lab.pid}/task/*/children') for p in text(path).split()):
        peer = int(re.search(r'peer(\d+)\.log', os.readlink(f'/proc/{pid}/fd/2'))[1])
        cpu = sum(int(text(t).split()[0]) for t in glob.glob(f'/proc/{pid}/task/*/schedstat')) / 1e9
        found[peer] = cpu, int(re.search(r'\nwrite_bytes: (\d+)', text(f'/proc/{pid}/io'))[1])
    return found


first, last = usage_at(FROM), usage_at(TO)
lab.wait()
shutil.rmtree('disks', ignore_errors=True)
samples = collections.defaultdict(list)
for line in map(json.loads, text('month.jsonl').splitlines()):
    if line['type'] == 'sample' and FROM <= line['at_s'] <= TO:
        samples[line['peer']].append(line)
roles = collections.defaultdict(list)
for peer, own in samples.items():
    held = {'+'.join(sorted(arc['role'] for arc in s['arcs'] or [])) or 'none' for s in own}
    if len(held) == 1 and len(own) > TO - FROM - 5 and peer in first and peer in last:
        traffic = [(own[-1][k] - own[0][k]) / (own[-1]['at_s'] - own[0]['at_s']) for k in ('sent_bytes', 'received_bytes')]
        roles[held.pop()].append([(last[peer][k] - first[peer][k]) / (TO - FROM) for k in (0, 1)] + traffic)
for role, peers in sorted(roles.items()):
    cpu, written, sent, received = (sum(column) / len(peers) for column in zip(*peers))
    print(f'{role}: peers={len(peers)} cpu_ms_per_s={cpu * 1e3:.1f} ' +
          ' '.join(f'{name}_GB={rate * MONTH / 1e9:.1f}' for name, rate in (('sent', sent), ('received', received), ('written', written))))
