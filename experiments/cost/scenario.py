#!/usr/bin/env python3
"""scenario.py LOAD [SECONDS] prints the target with no faults, hot keys or histories, at some share of its load."""
import json
import pathlib
import sys

load, seconds = float(sys.argv[1]), sys.argv[2] if len(sys.argv) > 2 else '30'
s = json.loads((pathlib.Path(__file__).parents[2] / 'scenarios/target-280s.json').read_text())
s['streams'] = [{**x, 'per_peer': x['per_peer'] * load} for x in s['streams'] if 'per_peer' in x]
s['data'] = [x for x in s['data'] if 'keys_per_peer' in x]
s.pop('churn_until', None)
s.update(name='calm', warmup='25s', duration=seconds + 's', faults=[], exercises=['linearizable'],
         windows=[{'name': 'calm', 'from': '0s', 'to': seconds + 's'}])
json.dump(s, sys.stdout)
