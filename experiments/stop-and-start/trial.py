#!/usr/bin/env python3
"""Loads a ring of real peers through gateways, upgrades it or breaks it, and checks every answer.

    unshare --net --mount --pid --mount-proc --kill-child trial.py --new PROGRAM [--old PROGRAM] [--seed N] ...

With --old, the ring is founded on that release, stopped under load in a random way, and started on the new one.
Then, for --faults seconds, coordinators and others are killed, paused and cut off. It needs root and a C compiler.
"""
import argparse, collections, http.client, json, os, random, shutil, signal, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

flags = argparse.ArgumentParser()
flags.add_argument("--new"), flags.add_argument("--old"), flags.add_argument("--plant", action="store_true", help="spoil the record, which must then fail")
for name, default in dict(seed=1, voters=4, peers=6, standbys=1, arc_peers=2, joins=0, late=0, lost=0, reboot=0, wipes=0, capacity_mb=1000, faults=0, delay=15, ballast_mb=0, raise_to=0).items():
    flags.add_argument("--" + name.replace("_", "-"), type=int, default=default)
A = flags.parse_args()
dice, DIR, T0, program = random.Random(A.seed), tempfile.mkdtemp(prefix="trial"), time.time(), A.old or A.new
STEWARD, wrong, ending = ["--steward", DIR + "/steward"], [], threading.Event()
os.environ["GOMAXPROCS"] = "2"


def say(*words): print("%6.1f" % (time.time() - T0), *words, flush=True)


def run(*words, tries=1):
    for _ in range(tries):
        done = subprocess.run([*map(str, words)], capture_output=True, text=True)
        if not done.returncode:
            return done.stdout
        time.sleep(1)
    raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")


def spawn(log, *words): return subprocess.Popen([*map(str, words)], stdout=open(f"{DIR}/{log}.log", "a"), stderr=subprocess.STDOUT)


def expect(holds, *what):
    if not holds:
        wrong.append(what), say("WRONG", *what)


class Peer:
    def __init__(self):
        self.n = len(peers) + 2
        self.home, self.addr, self.process, self.id = f"{DIR}/p{self.n}", f"10.213.0.{self.n}:7400", None, None
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while open(f"/proc/{holder}/comm").read() != "sleep\n":
            time.sleep(.01)
        self.enter = ["nsenter", "--net", "--target", holder]
        run("ip", "link", "set", f"t{self.n}", "netns", holder)
        plug(self.n, *self.enter), os.mkdir(f"/dev/shm/{self.n}")
        run(program, "invite", "peer", *STEWARD, "--out", self.home, "--advertise", self.addr)
        peers.append(self)

    def start(self, *more): self.process = spawn(f"p{self.n}", *self.enter, "env", f"RUNTIME_DIRECTORY=/dev/shm/{self.n}", program, "peer", "--home", self.home, "--no-port-mapping", "--capacity", f"{A.capacity_mb}MB", *more)

    def stop(self, how=signal.SIGKILL):
        expect(self.process.poll() is None, "peer", self.n, "had exited")
        self.process.send_signal(how), self.process.wait()

    def arcs(self):
        try:
            status = json.loads(run(*self.enter, program, "status", "--json", "--home", self.home))
        except RuntimeError:
            return []
        self.id = status["id"]
        return status["arcs"]


def plug(n, *enter): run(*enter, "sh", "-c", f"ip link set lo up && ip addr add 10.213.0.{n}/24 dev t{n} && ip link set t{n} up")


def cut(*some): print(*(p.n for p in some), file=wire.stdin, flush=True)


def cohorts():
    held = [a for arcs in ThreadPoolExecutor(8).map(Peer.arcs, peers) for a in arcs if a["role"] != "releasing"]
    newest = {a["arc"]: a for a in sorted(held, key=lambda a: (a["epoch"], a["term"]))}
    return [a for arc, a in sorted(newest.items()) if not any(other != arc and other.startswith(arc[:-1]) for other in newest)]


def show(): say(*("| %s e%d t%d r%d %d+%d" % (a["arc"], a["epoch"], a["term"], a["rules"], len(a["voters"]), len(a["standbys"] or [])) for a in cohorts()))


class Gateway:
    def __init__(self, app):
        self.app, self.port = app, 7000 + len(gateways)
        gateways.append(self), self.start()

    def start(self): self.process = spawn(self.port, program, "gateway", "--app", self.app, "--remember", f"{DIR}/{self.port}.memory", "--listen", f":{self.port}", "--token", "t")

    def ask(self, path, body=None, id=None):
        try:
            link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
            link.request("POST" if body else "GET", "/v1/" + path, body and json.dumps(body), {"Authorization": "Bearer t", **({"Idempotency-Key": id} if id else {})})
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException):
            time.sleep(.3)
            return 0, {}

    def settle(self, path, body=None, id=None):
        for _ in range(1500):
            status, reply = self.ask(path, body, id)
            if status not in (0, 503, 504):
                return status, reply
            time.sleep(.2)
        raise RuntimeError(("no outcome", path, body, reply))

    def get(self, *keys): return self.settle("txn", {"ops": [{"op": "get", "key": k} for k in keys]})[1]["results"]

    def items(self, key):
        items = []
        while True:
            page = self.settle("txn", {"ops": [{"op": "get", "key": key, "limit": 1000, "after": items[-1]["id"] if items else "0"}]})[1]["results"][0]
            items += page.get("items", [])
            if not page.get("more"):
                return [item["value"] for item in items]


ACCOUNTS, FUNDS = [f"a{i}" for i in range(8)], 50
transfers, payments, leases, counts = [], [], [], collections.Counter()
sent, confirmed, seen = [0] * 4, [0] * 4, [0] * 4


def transfer(d):
    """Most are with one busy account, which then votes last on the signer's word. Some fail their floor."""
    payer, payee = d.sample([ACCOUNTS[0], d.choice(ACCOUNTS[1:])] if d.random() < .9 else ACCOUNTS, 2)
    id, amount = "%x" % d.getrandbits(64), d.randint(1, 20)
    ops = [{"op": "add", "key": payer, "amount": -amount, "min": 0}, {"op": "add", "key": payee, "amount": amount}]
    ops += [{"op": "insert", "key": "{%s}history" % k, "value": id} for k in (payer, payee)]
    status, _ = d.choice(owners).ask("txn" + d.choice([""] * 9 + ["?timeout=150ms"]), {"ops": ops}, id)
    if status not in (200, 412):
        status, _ = d.choice(owners).settle("txn", {"ops": ops}, id)
        counts["resent"] += 1
    expect(status in (200, 412), "transfer", id, status)
    transfers.append((id, ops, status))


def pay(d):
    payer, id, amount = d.randrange(2), "%x" % d.getrandbits(64), d.randint(1, 30)
    body = {"ops": [{"op": "pay", "currency": "c", "to": addresses[1 - payer], "amount": amount}]}
    status, reply = members[payer].settle("txn", body, id)
    expect(status in (200, 412), "payment", id, status, reply)
    payments.append((id, payer, body, status))


def lease(d):
    key, ttl, began = "%x" % d.getrandbits(64), d.choice([3, 10, 3600]), time.time()
    status, _ = d.choice(owners).settle("txn", {"ops": [{"op": "put", "key": key, "value": key, "ttl_ms": ttl * 1000}]}, key)
    expect(status == 200, "put", key, status)
    leases.append((key, began + ttl, time.time() + ttl)), time.sleep(.3)


def count(i):
    def step(d):
        sent[i] += 1
        status, _ = d.choice(owners).settle("txn", {"ops": [{"op": "add", "key": f"n{i}", "amount": 1}]}, f"n{i}-{sent[i]}")
        expect(status == 200, "add", i, status)
        confirmed[i] = sent[i]
    return step


def read(d):
    """Each counter has one writer, so it is linearizable if no read is behind an earlier answer, or ahead of the writer."""
    some = d.sample(range(4), d.choice([1, 1, 1, 2]))
    least = [max(confirmed[i], seen[i]) for i in some]
    status, reply = d.choice(owners).ask("txn", {"ops": [{"op": "get", "key": f"n{i}"} for i in some]})
    for i, floor, result in zip(some, least, reply.get("results", [])):
        number = result.get("number", 0) - 3 * (A.plant and d.random() < .01)
        expect(floor <= number <= sent[i], "read", i, number, "outside", floor, sent[i])
        with lock:
            seen[i] = max(seen[i], number)
    counts[f"read {status}"] += 1


def audit(d):
    status, reply = d.choice(owners).ask("txn", {"ops": [{"op": "get", "key": k} for k in ACCOUNTS]})
    balances = [r["number"] for r in reply.get("results", [])]
    expect(status != 200 or sum(balances) == FUNDS * len(ACCOUNTS) and min(balances) >= 0, "audit", balances)
    counts[f"audit {status}"] += 1
    time.sleep(3)


def work(step, d):
    try:
        while not ending.is_set():
            step(d)
    except Exception as why:
        expect(False, repr(why))


def upgrade():
    global program
    for _ in range(A.joins):
        Peer().start("--join", peers[0].addr)
    time.sleep(dice.uniform(1, 8 + 40 * bool(A.joins))), show()
    program, order, gap = A.new, dice.sample(peers + gateways, len(peers + gateways)), dice.choice([0, 0, .3, 2]) * (not A.lost)
    late = dice.sample(peers, A.late)
    voters = dice.choice(cohorts())["voters"]
    lost = dice.sample([p for p in peers if p.id in voters], A.lost)
    say("stopping, with gaps of", gap, "s; late:", [p.n for p in late], "lost:", [p.n for p in lost])

    def replace(p, wait, how, pause, crashes):
        time.sleep(wait)
        p.process.send_signal(how), p.process.wait(), time.sleep(pause + 40 * (p in late))
        if p in lost:
            return peers.remove(p)
        if A.reboot and p in peers:
            shutil.rmtree(f"/dev/shm/{p.n}/ringcohort-0")
        for life in crashes:
            p.start(), time.sleep(life), p.process.kill(), p.process.wait()
        p.start()
    plans = [(p, i * gap, dice.choice([9, 9, 15]), dice.uniform(0, 3), [dice.uniform(.05, 2) for _ in range(dice.choice([0, 0, 1, 2]))]) for i, p in enumerate(order)]
    list(ThreadPoolExecutor(len(plans)).map(lambda plan: replace(*plan), plans))
    say("all run the new release")
    if lost and A.reboot:
        time.sleep(20), say("health exits", subprocess.run([program, "health", *STEWARD], capture_output=True).returncode)
        say(run(program, "checkpoint", "--accept-outage", *STEWARD))
    elif lost:
        time.sleep(15), say(run(program, "recover", "--all", *STEWARD, tries=3))
    run(program, "health", *STEWARD, tries=60), say("healthy"), show()
    run(program, "checkpoint", *STEWARD)
    expect(all(a["rules"] == 8 for a in cohorts()), "an arc has old rules")
    run(program, "verify", DIR + "/receipt.json", "--app", DIR + "/app.json")


def fault():
    arc = dice.choice(cohorts())
    voters = sorted((p for p in peers if p.id in arc["voters"]), key=lambda p: (p.id != arc["coordinator"], dice.random()))
    some, kind, lasts = voters[:dice.choice([1, 1, (A.voters - 1) // 3, A.voters // 2])], dice.choice(["kill", "pause", "cut", "cut"]), dice.choice([.5, 2, 4, 8])
    if A.wipes:
        A.wipes, some, kind = A.wipes - 1, some[:1], "wipe"
    say(kind, [p.n for p in some], "for", lasts)
    counts["faults"] += 1
    if kind == "cut":
        cut(*some), time.sleep(lasts), cut()
    elif kind == "wipe":
        some[0].stop(), shutil.rmtree(some[0].home + "/data"), some[0].start(), time.sleep(20)
    elif kind == "kill":
        [p.stop() for p in some], time.sleep(lasts), [p.start() for p in some]
    else:
        [p.process.send_signal(signal.SIGSTOP) for p in some], time.sleep(lasts), [p.process.send_signal(signal.SIGCONT) for p in some]
    time.sleep(dice.uniform(1, 4))


def judge():
    g, balances, histories = owners[0], dict.fromkeys(ACCOUNTS, FUNDS), collections.defaultdict(list)
    again = lambda t: expect(g.settle("txn", {"ops": t[1]}, t[0])[0] == t[2], "a resend has another outcome", t)
    list(ThreadPoolExecutor(16).map(again, transfers[::max(1, len(transfers) // 300)]))
    for id, payer, body, status in payments[::max(1, len(payments) // 30)]:
        expect(members[payer].settle("txn", body, id)[0] == status, "a payment's resend has another outcome", id)
    for id, ops, status in transfers[A.plant * 20:]:
        for op in ops[:2] * (status == 200):
            balances[op["key"]] += op["amount"]
            histories[op["key"]].append(id)
    for key, result in zip(ACCOUNTS, g.get(*ACCOUNTS)):
        expect(result["number"] == balances[key], key, "has", result["number"], "for", balances[key])
        expect(sorted(g.items("{%s}history" % key)) == sorted(histories[key]), key, "has another history")
    owed = sum(body["ops"][0]["amount"] * (2 * payer - 1) for _, payer, body, status in payments if status == 200)
    for member, want in zip(members, (owed, -owed)):
        expect(member.settle("balance?currency=c")[1]["balance"] == want, "a member's balance is not", want)
    expect([r.get("number", 0) for r in g.get("n0", "n1", "n2", "n3")] == confirmed, "the counters are not", confirmed)
    for key, earliest, latest in leases:
        began, result = time.time(), g.get(key)[0]
        expect(result.get("value") == key and began < latest + 5 if result["found"] else time.time() > earliest - 2, "the ttl of", key, result)
    for i in range(A.ballast_mb * 4):
        expect(g.get(f"b{i}")[0].get("value") == ballast(i), "ballast", i)
    for p in peers:
        expect(p.process.poll() is None, "peer", p.n, "has exited")


def ballast(i): return random.Random(i).randbytes(125_000).hex()


peers, gateways, lock = [], [], threading.Lock()
run("mount", "-t", "tmpfs", "none", "/dev/shm")
run("cc", "-O2", "-o", DIR + "/wire", os.path.dirname(os.path.abspath(__file__)) + "/wire.c")
wire = subprocess.Popen([DIR + "/wire", str(1 + A.peers + A.joins), str(A.delay)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
wire.stdout.readline(), plug(1), say(DIR)
run(program, "keygen", "steward", "--out", STEWARD[1])
homes = [Peer().home for _ in range(A.peers)]
run(program, "init", *STEWARD, "--out", DIR + "/charter.json", "--cohort", A.voters, "--standbys", A.standbys, "--arc-peers", A.arc_peers, *homes)
for p in peers:
    run(program, "found", "--home", p.home, "--charter", DIR + "/charter.json"), p.start()
run(program, "invite", "app", "app", *STEWARD, "--out", DIR + "/app.json")
run(program, "invite", "app", "club", "--members", *STEWARD, "--out", DIR + "/club.json")
run(program, "put", "first", "x", "--receipt", DIR + "/receipt.json", "--app", DIR + "/app.json", "--timeout", "60s")
owners, club, members, addresses = [Gateway(DIR + "/app.json") for _ in range(2)], ["--app", DIR + "/club.json", "--timeout", "30s"], [], []
for name in ("ada", "bo"):
    invited = json.loads(run(program, "member", "invite", name, "--json", *club))
    run(program, "join", invited["invitation"], "--out", f"{DIR}/{name}.json", "--timeout", "30s")
    run(program, "account", "open", name, "--currency", "c", "--credit-limit", 50, *club)
    members.append(Gateway(f"{DIR}/{name}.json")), addresses.append(invited["address"])
owners[0].settle("txn", {"ops": [{"op": "add", "key": k, "amount": FUNDS} for k in ACCOUNTS]}, "funds")
list(ThreadPoolExecutor(4).map(lambda i: owners[0].settle("txn", {"ops": [{"op": "put", "key": f"b{i}", "value": ballast(i)}]}, f"b{i}"), range(A.ballast_mb * 4)))
steps = [transfer] * 16 + [pay] * 2 + [lease, audit] + [count(i) for i in range(4)] + [read] * 5
threads = [threading.Thread(target=work, args=(step, random.Random(dice.random())), daemon=True) for step in steps]
[t.start() for t in threads], time.sleep(8), show()
if A.old:
    upgrade()
else:
    [Peer().start("--join", peers[0].addr) for _ in range(A.joins)]
if A.raise_to:
    say(run(program, "raise", "--standbys", A.raise_to, "--arc-peers", 64, *STEWARD))
end = time.time() + A.faults
while time.time() < end:
    fault()
time.sleep(10), ending.set(), [t.join() for t in threads], judge(), show()
say(dict(counts, transfers=len(transfers), refused=sum(t[2] != 200 for t in transfers), payments=len(payments), adds=sum(confirmed), leases=len(leases)))
say("FAIL" if wrong else "PASS")
if not wrong:
    [p.process.kill() for p in peers + gateways], shutil.rmtree(DIR, True)
sys.exit(bool(wrong))
