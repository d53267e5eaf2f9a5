#!/usr/bin/env python3
"""Runs stock Redis libraries against a gateway while its peers, and then the gateway itself, are paused.

    stalls.py PROGRAM WORK

PROGRAM is ringcohort. WORK is a folder with py/ (a conda environment with redis-py) and node/ (ioredis, iovalkey and redis).
The rest are Debian's ruby-redis, python3-redis, php-redis, php-predis, libredis-perl, libredis-fast-perl, lua-redis and
libhiredis-dev, and Go modules. Each runs with its defaults, and with a short timeout and whatever resends it offers.
One loop pushes 0, 1, 2 and so on, which shows a write that applied twice. Another repeats one INCR, which shows one that was swallowed.
"""
import collections, json, os, shutil, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM, WORK = sys.argv[1], Path(sys.argv[2]).resolve()
DIR, PORT = Path(tempfile.mkdtemp()), int(os.environ.get("BASE_PORT", 27400))
REDIS = PORT + 20

# Each reads a command from every line of its input, and prints "ok" or "error". Its arguments are the port, and a timeout in ms or 0.
SOURCES = {
    "c.rb": """require 'redis'; t = ARGV[1].to_i; STDOUT.sync = true
r = Redis.new(port: ARGV[0].to_i, password: 't', **(t > 0 ? {timeout: t / 1000.0} : {}))
STDIN.each_line { |l| begin r.call(*l.split); puts 'ok'; rescue Redis::BaseError; puts 'error' end }""",
    "c.py": """import sys, redis; t = int(sys.argv[2])
r = redis.Redis(port=int(sys.argv[1]), password='t', **(dict(socket_timeout=t / 1000, retry_on_timeout=True) if t else {}))
for l in sys.stdin:
    try: r.execute_command(*l.split()); print('ok', flush=True)
    except redis.RedisError: print('error', flush=True)""",
    "c.mjs": """import {createInterface} from 'node:readline'; import {createRequire} from 'node:module'
const [name, port, t] = [process.argv[2], +process.argv[3], +process.argv[4]], lib = createRequire(process.env.WORK + '/node/')(name)
const r = name == 'redis' ? lib.createClient({password: 't', socket: {port, ...(t && {socketTimeout: t, reconnectStrategy: 50})}})
  : new lib({port, password: 't', ...(t && {socketTimeout: t})})
r.on('error', () => {}); if (name == 'redis') await r.connect()
for await (const l of createInterface({input: process.stdin}))
  console.log(await (name == 'redis' ? r.sendCommand(l.split(' ')) : r.call(...l.split(' '))).then(() => 'ok', () => 'error'))""",
    "c.php": """<?php [, $name, $port, $t] = $argv; $r = null; require 'Predis/Autoloader.php'; Predis\\Autoloader::register();
while ($l = fgets(STDIN)) try {
  $w = explode(' ', trim($l));
  if ($name == 'predis') { $r ??= new Predis\\Client(['port' => $port, 'password' => 't'] + ($t ? ['read_write_timeout' => $t / 1000] : [])); $n = $r->executeRaw($w); }
  else { if (!$r) { $r = new Redis; $r->connect('127.0.0.1', $port, 0, null, 0, $t / 1000); $r->auth('t'); } $n = $r->rawCommand(...$w); }
  echo is_int($n) ? "ok\\n" : "error\\n";
} catch (Exception) { $r = null; echo "error\\n"; }""",
    "c.pl": """($name, $port, $t) = @ARGV; $| = 1; eval "require $name";
while (<STDIN>) { ($c, @w) = split; $c = lc $c;
  print eval { $r ||= $name->new(server => "127.0.0.1:$port", password => 't', $t ? (read_timeout => $t / 1000, reconnect => 10) : ()); $r->$c(@w) } ? "ok\\n" : "error\\n" }""",
    "c.lua": """local redis, r = require 'redis'
for l in io.lines() do
  local ok = pcall(function()
    if not r then r = redis.connect{host = '127.0.0.1', port = tonumber(arg[1]), timeout = arg[2] ~= '0' and arg[2] / 1000 or nil}; r:auth('t') end
    local c, key, value = l:match('(%S+) (%S+) ?(%S*)'); if c == 'INCR' then r:incr(key) else r:rpush(key, value) end
  end)
  if not ok then r = nil; collectgarbage() end
  print(ok and 'ok' or 'error'); io.flush()
end""",
    "hi/c.c": r"""#include <hiredis/hiredis.h>
#include <stdlib.h>
#include <string.h>
int main(int n, char **a) { char l[99]; int t = atoi(a[2]); redisContext *c = 0;
  while (fgets(l, 99, stdin)) { *strchr(l, '\n') = 0;
    if (!c) { c = redisConnect("127.0.0.1", atoi(a[1])); redisSetTimeout(c, (struct timeval){t / 1000, t % 1000 * 1000}); redisCommand(c, "AUTH t"); }
    redisReply *r = redisCommand(c, l); if (!r) { redisFree(c); c = 0; }
    puts(r && r->type == REDIS_REPLY_INTEGER ? "ok" : "error"); fflush(stdout); } }""",
    "go/c.go": """package main
import ("bufio"; "context"; "fmt"; "os"; "strings"; "time"; v8 "github.com/go-redis/redis/v8"; v9 "github.com/redis/go-redis/v9"; redigo "github.com/gomodule/redigo/redis"; "github.com/redis/rueidis")
func main() {
  addr, ctx := "127.0.0.1:"+os.Args[2], context.Background(); t, _ := time.ParseDuration(os.Args[3]+"ms")
  old, now := v8.NewClient(&v8.Options{Addr: addr, Password: "t", ReadTimeout: t}), v9.NewClient(&v9.Options{Addr: addr, Password: "t", ReadTimeout: t})
  pool := redigo.Pool{MaxIdle: 1, Dial: func() (redigo.Conn, error) { return redigo.Dial("tcp", addr, redigo.DialPassword("t"), redigo.DialReadTimeout(t)) }}
  var rue rueidis.Client
  switch os.Args[1] {
  case "pooled": now = v9.NewClient(&v9.Options{Addr: addr, Password: "t", ReadTimeout: t, PoolFIFO: true})
    var held []*v9.Conn
    for range 30 { held = append(held, now.Conn()); held[len(held)-1].Ping(ctx) }
    for _, c := range held { c.Close() }
  case "rueidis": rue, _ = rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, Password: "t", ConnWriteTimeout: t, DisableCache: true, ForceSingleClient: true})
  }
  for in := bufio.NewScanner(os.Stdin); in.Scan(); {
    words := strings.Fields(in.Text()); var w []any; var err error
    for _, word := range words { w = append(w, word) }
    switch os.Args[1] {
    case "v8": err = old.Do(ctx, w...).Err()
    case "v9", "pooled": err = now.Do(ctx, w...).Err()
    case "pipeline": _, err = now.Pipelined(ctx, func(p v9.Pipeliner) error { p.Do(ctx, w...); p.Ping(ctx); p.Exists(ctx, words[1]); return nil })
    case "multi": _, err = now.TxPipelined(ctx, func(p v9.Pipeliner) error { p.Do(ctx, w...); return nil })
    case "redigo": c := pool.Get(); _, err = c.Do(words[0], w[1:]...); c.Close()
    case "rueidis": err = rue.Do(ctx, rue.B().Arbitrary(words...).Build()).Error()
    }
    fmt.Println(map[bool]string{true: "ok", false: "error"}[err == nil])
  }
}""",
}
for name, text in SOURCES.items():
    (WORK / name).parent.mkdir(exist_ok=True)
    (WORK / name).write_text(text)
subprocess.run("cc -o hi/c hi/c.c -lhiredis && cd go && { [ -f go.mod ] || { go mod init c && go mod tidy; }; } && go build -o c .", shell=True, cwd=WORK, check=True)
LIBRARIES = {
    "redis-rb": "ruby c.rb", "redis-py, Debian's": "/usr/bin/python3 c.py", "redis-py, conda's": "py/bin/python c.py",
    "ioredis": "node c.mjs ioredis", "iovalkey": "node c.mjs iovalkey", "node-redis": "node c.mjs redis",
    "phpredis": "php c.php phpredis", "predis": "php c.php predis", "Redis.pm": "perl c.pl Redis", "Redis::Fast": "perl c.pl Redis::Fast",
    "lua-redis": "lua5.1 c.lua", "hiredis": "hi/c", "go-redis 8": "go/c v8", "go-redis 9": "go/c v9", "go-redis 9, warm pool": "go/c pooled",
    "go-redis 9, pipeline": "go/c pipeline", "go-redis 9, MULTI": "go/c multi", "redigo": "go/c redigo", "rueidis": "go/c rueidis",
}
children, ended = [], False


def start(*words, **more):
    children.append(subprocess.Popen([*map(str, words)], text=True, stdout=subprocess.PIPE, **more))
    return children[-1]


def loop(program, key, command, results):
    while not ended:
        print(f"RPUSH {key} {len(results)}" if command == "RPUSH" else f"INCR {key}", file=program.stdin, flush=True)
        results.append(program.stdout.readline().strip())
        if not results[-1]:
            return
        time.sleep(0.03)


def pause(pids, seconds):
    time.sleep(3)
    for name in (signal.SIGSTOP, signal.SIGCONT):
        for pid in pids:
            os.kill(pid, name)
        time.sleep(seconds * (name == signal.SIGSTOP))


def ask(*words):
    return subprocess.check_output(["redis-cli", "-p", str(REDIS), *words], text=True, env=os.environ | {"REDISCLI_AUTH": "t"}).split()


try:
    start(PROGRAM, "dev", "--peers", 4, "--dir", DIR / "ring", "--base-port", PORT).stdout.readline()
    while not (DIR / "ring/ring.json").exists():
        time.sleep(0.2)
    subprocess.run([PROGRAM, "put", "ready", "yes", "--app", DIR / "ring/app.json", "--timeout", "60s"], check=True, stdout=subprocess.DEVNULL)
    gateway = start(PROGRAM, "gateway", "--app", DIR / "ring/app.json", "--token", "t", "--listen", ":0", "--redis", f":{REDIS}")
    gateway.stdout.readline()
    peers, runs = [peer["pid"] for peer in json.loads((DIR / "ring/ring.json").read_text())["peers"]], {}
    with ThreadPoolExecutor(200) as threads:
        for name, line in LIBRARIES.items():
            for timeout in (0, 300, 1000):
                for command in ("RPUSH", "INCR"):
                    program = start(*line.split(), REDIS, timeout, cwd=WORK, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, env=os.environ | {"WORK": str(WORK)})
                    runs[name, timeout, command] = key, results = f"k{len(runs)}", []
                    threads.submit(loop, program, key, command, results)
        time.sleep(8)
        for pids, seconds in [(peers, 1.3), (peers, 0.31), (peers, 1.0), (peers, 1.3), (peers, 6), ([gateway.pid], 1.3), ([gateway.pid], 0.45), ([gateway.pid], 6.5)]:
            pause(pids, seconds)
        time.sleep(4)
        ended = True
    time.sleep(3)
    wrong = 0
    for name in LIBRARIES:
        row = collections.Counter()
        for timeout in (0, 300, 1000):
            (pushed, pushes), (counted, adds) = runs[name, timeout, "RPUSH"], runs[name, timeout, "INCR"]
            items, count = collections.Counter(ask("LRANGE", pushed, "0", "-1")), int((ask("GET", counted) or [0])[0])
            row["ok"] += (pushes + adds).count("ok")
            row["errors"] += (pushes + adds).count("error")
            row["died"] += (pushes + adds).count("")
            row[f"twice at {timeout or 'default'}"] += items.total() - len(items) + max(count - len(adds), 0)
            row["swallowed"] += sum(said == "ok" and str(i) not in items for i, said in enumerate(pushes)) + max(adds.count("ok") - count, 0)
        wrong += row.total() - row["ok"] - row["errors"]
        print(f"{name:24}", ", ".join(f"{what} {n}" for what, n in (+row).items()))
    print("FAIL" if wrong else "PASS")
finally:
    for child in reversed(children):
        child.terminate()
        child.wait()
    shutil.rmtree(DIR)
sys.exit(bool(wrong))
