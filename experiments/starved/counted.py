#!/usr/bin/env python3
"""counted.py TREE OUT builds a ringlab whose processes count handshakes, dials and messages. It changes no file."""
import json, os, subprocess, sys, tempfile
tree, out = map(os.path.abspath, sys.argv[1:3])
scratch, replace = tempfile.mkdtemp(), {}
def put(path, text):
    name = os.path.join(scratch, path.replace('/', '_'))
    open(name, 'w').write(text)
    replace[os.path.join(tree, path)] = name
def count(path, *places):
    text = open(os.path.join(tree, path)).read()
    for start, what in places:
        if start not in text:
            print('no', start, 'in', path); continue
        at = text.index('{\n', text.index(start)) + 2
        text = text[:at] + f'zzhost.Count({what})\n' + text[at:]
    put(path, text.replace('\nimport ', '\nimport zzhost "github.com/lanternfield/ringcohort/internal/host"\nimport zzfmt "fmt"\nimport ', 1) + '\nvar _, _ = zzfmt.Sprint, zzhost.Count\n')
put('internal/host/count.go', '''package host
import ("fmt"; "os"; "sync"; "time"; "syscall"; "runtime/pprof")
var (countMu sync.Mutex; counts = map[string]int{})
func Count(name string) { countMu.Lock(); counts[name]++; countMu.Unlock() }
func init() {
	dir := os.Getenv("COUNTS")
	if dir == "" { return }
	var from, lasts time.Duration
	if n, _ := fmt.Sscan(os.Getenv("PROFILE"), &from, &lasts); n == 2 {
		time.AfterFunc(from*time.Second, func() {
			f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid(), ".pprof"))
			pprof.StartCPUProfile(f)
			time.AfterFunc(lasts*time.Second, pprof.StopCPUProfile)
		})
	}
	go func() {
		f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
		var last int64
		for {
			time.Sleep(time.Until(time.Now().Truncate(5*time.Second).Add(5*time.Second)))
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			cpu := (u.Utime.Nano()+u.Stime.Nano())/1e6
			countMu.Lock()
			counts["cpu_ms"], last = int(cpu-last), cpu
			text := ""
			for k, n := range counts { text += fmt.Sprintln(time.Now().Unix()/5*5, k, n) }
			clear(counts)
			countMu.Unlock()
			f.WriteString(text)
		}
	}()
}
''')
count('internal/transport/route.go', ('func (l *Loop) open(', '"tcp_dial"'), ('func (l *Loop) send(', 'zzfmt.Sprintf("%T", m)[6:]'))
count('internal/transport/lifetime.go', ('func (l *Loop) adopt(', '"tcp_open"'), ('func (l *Loop) transmit(', '"tcp_frame"'))
count('internal/transport/dialback.go', ('func (l *Loop) visit(', '"visit"'))
count('internal/link/session.go', ('func (e *Endpoint) dial(', '"udp_dial"'), ('func (e *Endpoint) accept(', '"udp_accept"'))
count('internal/link/transmit.go', ('func (e *Endpoint) emit(', '"packet"'))
count('internal/transport/timer.go', ('func (l *Loop) fireTimers(', '"turn"'))
count('internal/overlay/detector.go', ('if was := e.state; was != verdict', '[]string{"", "up", "down"}[verdict]'))
json.dump({'Replace': replace}, open(scratch + '/overlay.json', 'w'))
sys.exit(subprocess.call(['go', 'build', '-overlay', scratch + '/overlay.json', '-o', out, './cmd/ringlab'], cwd=tree))
