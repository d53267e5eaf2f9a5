#!/usr/bin/env python3
"""One key is busy. A member and the owner read it with a quiet one of another arc, through Redis (TE5). It uses trial.py's ring.

    unshare --net --mount --pid --mount-proc --kill-child busy_key.py --new PROGRAM --peers 4 --delay 40
"""
import os, socket
exec(open(os.path.dirname(os.path.abspath(__file__)) + "/trial.py").read().split("\nsteps = ")[0])
def ask(port, line):
    s = socket.create_connection(("127.0.0.1", port)); f = s.makefile(); s.sendall(b"auth t\r\n"); f.readline(); s.sendall(line.encode() + b"\r\n"); return f.readline().strip()
def write():
    while True: ask(6400, f"SET {busy} v"); time.sleep(random.random() / 10)
arcs = {json.loads(run(program, "locate", "{g%d}k" % i, "--json", *club))["arc"]: f"g{i}" for i in range(6)}
groups = list(arcs.values())[:2]; busy, quiet = ("{%s}k" % g for g in groups)
for g in groups: run(program, "member", "grant", "ada", "--group", g, "--right", "read", *club)
run(program, "put", quiet, "x", *club)
for port, app in (6400, "club"), (6401, "ada"): spawn(port, program, "gateway", "--app", f"{DIR}/{app}.json", "--token", "t", "--listen", ":0", "--redis", f":{port}")
time.sleep(3); [threading.Thread(target=write, daemon=True).start() for _ in range(30)]; time.sleep(2)
for who, port in ("member", 6401), ("owner", 6400):
    for command in "MGET", "EXISTS", "WATCH":
        began = time.time(); said = collections.Counter(ask(port, f"{command} {busy} {quiet}")[:90] for _ in range(6))
        print(who, command, dict(said), "%.2f s each" % ((time.time() - began) / 6), flush=True)
shutil.rmtree(DIR, True)
