#!/usr/bin/env python3
"""Hangs up on a real gateway in several ways, and prints what was applied.

    unshare --net hang_ups.py PROGRAM DELAY_MS CASE

DELAY_MS is each way between the caller and the gateway. NODE_DIR names a folder in which ioredis is installed.

    ioredis1000  ioredis, with a timeout of so many ms, sends a GET and then an INCR while the peers are paused for 1.3 s (TE1)
    warm         a caller closes, and at once resends on a connection that is open already (TE2)
    half0.05     a script closes its sending side after so many seconds, reads its reply, and is run again (TE3)
    piped0       as warm, after so many seconds, with a pipeline whose write has been answered (TE6)
"""
import json, os, shutil, signal, socket, subprocess, sys, tempfile, time, threading
P, DELAY, CASE = sys.argv[1:4]
D = tempfile.mkdtemp()
subprocess.check_call("ip link set lo up", shell=True)
kids = []
def start(*w):
    kids.append(subprocess.Popen(w, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)); kids[-1].stdout.readline()
HOST = "127.0.0.1" if DELAY == "0" else "10.9.0.2"
def wire(delay):
    """A tun device that sends each packet back, addresses swapped, after a delay."""
    import fcntl, struct, queue
    t = os.open("/dev/net/tun", os.O_RDWR); fcntl.ioctl(t, 0x400454ca, struct.pack("16sH", b"t0", 0x1001))
    subprocess.check_call("ip addr add 10.9.0.1/24 dev t0 && ip link set t0 up", shell=True); q = queue.Queue()
    def take():
        while True: q.put((os.read(t, 65536), time.time() + delay))
    def give():
        while True:
            p, at = q.get(); time.sleep(max(0, at - time.time()))
            if p[0] >> 4 == 4: os.write(t, p[:12] + p[16:20] + p[12:16] + p[20:])
    for f in take, give: threading.Thread(target=f, daemon=True).start()
def conn():
    s = socket.create_connection((HOST, 6400)); s.setsockopt(6, socket.TCP_NODELAY, 1); s.sendall(b"AUTH t\r\n"); s.recv(99); return s
def get(k):
    s = conn(); s.sendall(b"GET %s\r\n" % k.encode()); r = s.recv(999).split()[-1].decode(); s.close(); return r
def signal_all(n):
    for p in peers: os.kill(p, n)
JS = """const R=require('ioredis'),r=new R({host:process.argv[3],port:6400,password:'t',socketTimeout:+process.argv[2]});r.on('error',()=>{});
const nap=t=>new Promise(f=>setTimeout(f,t));(async()=>{await r.get('warm');console.log('ready');
for await(const k of require('readline').createInterface({input:process.stdin})){
const a=r.get('other').catch(e=>e);await nap(50);const n=await r.incr(k).catch(e=>e.message.slice(0,15));await a;console.log(n)};process.exit()})()"""
try:
    start(P, "dev", "--peers", "4", "--dir", D + "/ring")
    while not os.path.exists(D + "/ring/ring.json"): time.sleep(.2)
    subprocess.run([P, "put", "ready", "yes", "--app", D + "/ring/app.json", "--timeout", "60s"], check=True, stdout=subprocess.DEVNULL)
    start(P, "gateway", "--app", D + "/ring/app.json", "--token", "t", "--listen", ":0", "--redis", "0.0.0.0:6400")
    peers = [p["pid"] for p in json.load(open(D + "/ring/ring.json"))["peers"]]
    if DELAY != "0": wire(float(DELAY) / 1000)
    time.sleep(2)
    if CASE.startswith("ioredis"):
        n = subprocess.Popen(["node", "-e", JS, "x", CASE[7:], HOST], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd=os.environ["NODE_DIR"]); kids.append(n); n.stdout.readline()
        for i in range(6):
            signal_all(signal.SIGSTOP); print(f"k{i}", file=n.stdin, flush=True); time.sleep(1.3); signal_all(signal.SIGCONT)
            said = n.stdout.readline().strip(); time.sleep(2)
            print("one INCR: reply", said, "counter", get(f"k{i}"), flush=True)
    if CASE == "warm":
        N = 200
        pairs = [(conn(), conn()) for _ in range(N)]
        signal_all(signal.SIGSTOP)
        for i, (a, b) in enumerate(pairs): a.sendall(b"INCR w%d\r\n" % i)
        time.sleep(.5)
        for i, (a, b) in enumerate(pairs): a.close(); b.sendall(b"INCR w%d\r\n" % i); time.sleep(.002)
        signal_all(signal.SIGCONT); time.sleep(4)
        import collections; print(collections.Counter((b.recv(999)[:8], get(f"w{i}")) for i, (a, b) in enumerate(pairs)))
    if CASE.startswith("piped"):
        import collections; said = collections.Counter()
        for i in range(150):
            a, b, pipeline = conn(), conn(), b"INCR p%d\r\n" % i + b"PING\r\nGET x\r\n" * 200
            a.sendall(pipeline); a.recv(4); signal_all(signal.SIGSTOP); time.sleep(.1); a.recv(99999, socket.MSG_DONTWAIT) if a.recv(1, socket.MSG_PEEK) else 0
            a.close(); time.sleep(float(CASE[5:])); b.sendall(pipeline); time.sleep(.01); signal_all(signal.SIGCONT)
            said[b.recv(4), get(f"p{i}")] += 1; b.close()
        print(said)
    if CASE.startswith("half"):
        for i in range(6):
            s = conn(); signal_all(signal.SIGSTOP); threading.Timer(.2, signal_all, [signal.SIGCONT]).start(); s.sendall(b"INCR h\r\n"); time.sleep(float(CASE[4:])); s.shutdown(socket.SHUT_WR); print(s.makefile().read()[:30].strip()); s.close(); time.sleep(.5)
        print("six INCRs: counter", get("h"))
finally:
    for k in reversed(kids): k.terminate(); k.wait()
    shutil.rmtree(D)
