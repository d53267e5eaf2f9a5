#!/usr/bin/env python3
"""summary.py DIR... prints one run's report.json in a few lines."""
import json, sys

def share(counts): return f"{100 * counts['answered'] / max(counts['offered'], 1):.2f}%"
def ms(wait): return 'inf' if wait > 1e9 else f'{wait:.0f}'

for run in sys.argv[1:]:
    try:
        r = json.load(open(run + '/report.json'))
    except OSError:
        continue
    broken = [name for name, p in r['promises'].items() if p['status'] == 'broken']
    print(f"{run}: {r['placement']['accounted']['moved_bytes'] / 1e9:.2f} GB copied; broken: {broken}")
    print('   writes', '; '.join(
        f"{name} {share(w['all']['write'])} p99 {ms(w['all']['write']['p99_ms'])}" + ''.join(f", {k} {share(a['write'])}" for k, a in w.get('apart', {}).items())
        for name, w in r['windows'].items()))
    for lull in r.get('lulls') or []:
        print(f"   from {lull['from_s']:.0f} s: settled in {lull['settle_s']}, {lull['max_cohort_changes']} changes")
    for cut in r.get('cuts') or []:
        print(f"   cut: {100 * cut['answered'] / max(cut['servable'], 1):.2f}% of the servable; last failure {cut['recovered_s']} s after")
