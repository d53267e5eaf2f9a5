#!/usr/bin/env python3
"""compare.py DELAYLINE SCENARIO SEED RINGLAB... runs a ring of 80 real peers, or PEERS, for each build, all at once.

Each has a network of its own, so the lab adds no delay. It writes into the current directory, and needs root.
With PERF=1 it also records every process in perf.data, for fold.py.
"""
import glob
import os
import pathlib
import re
import shutil
import subprocess
import sys
import time

delayline, scenario, seed, *builds = sys.argv[1:]
network = pathlib.Path(__file__).with_name('network.sh')
start = int(time.time()) + 12


def text(path):
    return pathlib.Path(path).read_text()


def children(pid):
    return [child for path in glob.glob(f'/proc/{pid}/task/*/children') for child in text(path).split()]


def usage(ring):
    """Each peer's nanoseconds on a core, and how often it was put on one."""
    peers = [peer for lab in children(ring.pid) for peer in children(lab)]
    threads = {p: [text(t).split() for t in glob.glob(f'/proc/{p}/task/*/schedstat')] for p in peers}
    return {p: [sum(int(t[i]) for t in all_) for i in (0, 2)] for p, all_ in threads.items()}


rings = []
for i, build in enumerate(builds):
    shutil.rmtree(f'ring{i}', ignore_errors=True)
    flags = (f'--hosts 10.99.0.1 --index 0 --start {start} --nice 0 --linger 1s --real-network '
             f'--peers {os.environ.get("PEERS", 80)} --seed {seed} --client-rate 300 --out ring{i} --data disks{i}')
    with open(f'ring{i}.log', 'w') as log:
        rings.append(subprocess.Popen([network, delayline, build, 'host', scenario, *flags.split()], stdout=log, stderr=log))
while not all('at=0s' in text(f'ring{i}.log') or ring.poll() is not None for i, ring in enumerate(rings)):
    time.sleep(0.3)
time.sleep(1)
before, began = [usage(ring) for ring in rings], time.time()
if os.environ.get('PERF'):
    cores = ','.join(map(str, os.sched_getaffinity(0)))
    subprocess.run(f'perf record -q -e cpu-clock -F 999 -g -C {cores} -- sleep 20'.split(), check=True)
else:
    time.sleep(23)
after, took = [usage(ring) for ring in rings], time.time() - began
for i, (build, ring, was, now) in enumerate(zip(builds, rings, before, after)):
    pathlib.Path(f'ring{i}.pids').write_text(' '.join(now))
    ring.wait()
    subprocess.run([build, 'merge', f'ring{i}', '--out', f'ring{i}'], capture_output=True, check=False)
    shutil.rmtree(f'disks{i}', ignore_errors=True)
    stayed = was.keys() & now.keys()
    cpu, wakes = (sum(now[p][k] - was[p][k] for p in stayed) / len(stayed) / took for k in (0, 1))
    peer, write = (re.search(rf'\| {row} \|.*', text(f'ring{i}/time.md'))[0].replace(' ', '').split('|')
                   for row in ('Every peer', '… of running clients'))
    print(f'{build} cpu_ms={cpu / 1e6:.2f} wakes={wakes:.0f} packets={peer[10]} kB={peer[11]} answered={write[3]} write={write[4]}/{write[5]}')
