#!/usr/bin/env python3
"""unshare --net shared_key_outage.py PROGRAM DOOMED

One arc is out. Ten callers run a script on a shared key and one of their own, all in sound arcs.
DOOMED more do so with an own key in the arc that is out (TE4).
"""
import collections, json, os, shutil, signal, socket, subprocess, sys, tempfile, time, threading, itertools
P, DOOMED = sys.argv[1], int(sys.argv[2])
D = tempfile.mkdtemp(); APP = ["--app", D + "/ring/app.json"]
subprocess.check_call("ip link set lo up", shell=True)
kids = []
def start(*w):
    kids.append(subprocess.Popen(w, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)); kids[-1].stdout.readline()
SCRIPT = "local n=redis.call('INCR',KEYS[1]) redis.call('INCR',KEYS[2]) return n"
def loop(key, said):
    s = socket.create_connection(("127.0.0.1", 6400)); f = s.makefile(); s.sendall(b"auth t\r\n"); f.readline()
    while time.time() < end:
        w = ["EVAL", SCRIPT, "2", hot, key]
        s.sendall(("*5\r\n" + "".join(f"${len(x)}\r\n{x}\r\n" for x in w)).encode()); r = f.readline()
        said["ok" if r[0] == ":" else r[:60]] += 1; time.sleep(.1)
try:
    start(P, "dev", "--peers", "10", "--cohort", "4", "--standbys", "0", "--arc-peers", "3", "--dir", D + "/ring")
    while not os.path.exists(D + "/ring/ring.json"): time.sleep(.2)
    subprocess.run([P, "put", "ready", "yes", *APP, "--timeout", "60s"], check=True, stdout=subprocess.DEVNULL)
    start(P, "gateway", *APP, "--token", "t", "--listen", ":7000", "--redis", ":6400")
    peers = json.load(open(D + "/ring/ring.json"))["peers"]
    import urllib.request
    ask = lambda p: json.load(urllib.request.urlopen(urllib.request.Request("http://127.0.0.1:7000/v1/" + p, headers={"Authorization": "Bearer t"})))
    held = {p["pid"]: {a["arc"] for a in json.loads(subprocess.check_output([P, "status", "--json", "--home", p["home"]]))["arcs"]} for p in peers}
    arcs = {f"k{i}": ask(f"locate/k{i}")["arc"] for i in range(80)}
    two = min((pair for pair in itertools.combinations(held, 2) if held[pair[0]] & held[pair[1]]), key=lambda p: len(held[p[0]] & held[p[1]]))
    out = held[two[0]] & held[two[1]]
    hot, *sound = [k for k in arcs if arcs[k] not in out][:11]
    for p in two: os.kill(p, signal.SIGSTOP)
    time.sleep(15); end = time.time() + 20
    good, bad = collections.Counter(), collections.Counter()
    ts = [threading.Thread(target=loop, args=(k, good)) for k in sound] + [threading.Thread(target=loop, args=(k, bad)) for k in [k for k in arcs if arcs[k] in out][:DOOMED]]
    [t.start() for t in ts], [t.join() for t in ts]
    print("out:", out, "of", len(set(arcs.values())), "\nsound callers:", dict(good), "\ndoomed:", dict(bad))
    for p in two: os.kill(p, signal.SIGCONT)
finally:
    for k in reversed(kids): k.terminate(); k.wait()
    shutil.rmtree(D)
