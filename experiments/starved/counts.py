#!/usr/bin/env python3
"""counts.py DIR prints what a peer did in each second, as means over 5 s. The clients' process is apart."""
import collections, os, sys
files = sorted(filter(str.isdigit, os.listdir(sys.argv[1])), key=lambda name: ' Read ' not in open(os.path.join(sys.argv[1], name)).read())
for title, group in (('a peer', files[1:]), ('all clients', files[:1])):
    rows = collections.defaultdict(collections.Counter)
    for name in group:
        for line in open(os.path.join(sys.argv[1], name)):
            at, what, n = line.split()
            rows[int(at)][what] += int(n)
    columns = ['cpu_ms', 'turn', 'packet', 'udp_dial', 'udp_accept', 'tcp_dial', 'visit', 'tcp_open', 'tcp_frame', 'down']
    print(title); print('   s', *(f'{c:>10}' for c in columns))
    for at in sorted(rows):
        row, per = rows[at], 5 * len(group)
        messages = [f'{k} {n/per:.1f}' for k, n in row.most_common() if k[0].isupper()][:7]
        print(f'{at - min(rows):4}', *(f'{row[c]/per:10.2f}' for c in columns), ', '.join(messages))
