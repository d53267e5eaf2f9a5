#!/usr/bin/env python3
"""blows.py DIR writes one scenario for each blow: the target's peers and traffic, hot keys included, on 160 peers."""
import copy, json, os, sys

target = json.load(open(os.path.join(os.path.dirname(__file__), '../../scenarios/target.json')))

def storm(at, share): return {'at': f'{at}s', 'kind': 'power_loss', 'share': share, 'over': '1m'}
def cut(seconds, **more): return {'at': '10s', 'kind': 'partition', 'share': 0.3, 'for': f'{seconds}s', **more}
lies = [{'at': '10s', 'kind': 'lie', 'share': 0.00625, 'behaviour': b}
        for b in ('equivocate', 'censor', 'silent', 'crawl', 'refuse', 'slander', 'never_ready', 'misroute')]

# Each has its faults, and then the ends of its windows.
blows = {
    'refill': ([storm(20, 0.05)], {'calm': 20, 'storm': 80, 'wait': 220, 'refill': 280}),
    'lose20': ([storm(10, 0.2)], {'calm': 10, 'storm': 70, 'after': 140}),
    'lose30': ([storm(10, 0.3)], {'calm': 10, 'storm': 70, 'after': 140}),
    'twice15': ([storm(10, 0.15), storm(140, 0.15)], {'calm': 10, 'first': 140, 'second': 200, 'after': 270}),
    'cut': ([cut(60)], {'calm': 10, 'cut': 70, 'healing': 75, 'healed': 135}),
    'flap': ([cut(20, times=3, every='35s')], {'calm': 10, 'flapping': 100, 'healing': 105, 'healed': 165}),
    'pauses': ([], {'paused': 70}),
    'honest': ([storm(20, 0.05)], {'calm': 20, 'storm': 80, 'after': 145}),
    'liars': ([storm(20, 0.05), *lies], {'calm': 20, 'storm': 80, 'after': 145}),
}
for name, (faults, ends) in blows.items():
    s = copy.deepcopy(target)
    del s['recover_at'], s['age']
    s.update(name=name, about='The target, with one blow.', peers=160, warmup='30s', churn_until='1s', faults=faults, duration=f'{max(ends.values())}s')
    s['windows'] = [{'name': w, 'from': f'{a}s', 'to': f'{b}s'} for (w, b), a in zip(ends.items(), [0, *ends.values()])]
    for c in s['classes'] if name == 'pauses' else []:
        c.update(paused=0.25, pause='300ms')
    json.dump(s, open(os.path.join(sys.argv[1], name + '.json'), 'w'))
