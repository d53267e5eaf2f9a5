package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort"
)

// proc is a child process. It dies with the harness.
type proc struct {
	cmd   *exec.Cmd
	done  chan struct{}
	ended time.Duration // set before done closes
}

func spawn(log string, argv ...string) *proc { return spawnHeard(log, nil, argv...) }

// spawnHeard also passes each line of the log to hear, as soon as it is written.
func spawnHeard(log string, hear func(line string), argv ...string) *proc {
	p := &proc{cmd: exec.Command(argv[0], argv[1:]...), done: make(chan struct{})}
	out := get(os.OpenFile(log, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	if hear != nil {
		file := out
		in, pipe, err := os.Pipe()
		must(err)
		out = pipe
		go func() {
			defer file.Close()
			defer in.Close()
			for lines := bufio.NewReader(in); ; {
				line, err := lines.ReadString('\n')
				if _, _ = file.WriteString(line); err != nil {
					return
				}
				hear(line)
			}
		}()
	}
	defer out.Close()
	p.cmd.Stdout, p.cmd.Stderr = out, out
	p.cmd.Env = append([]string{"GOMAXPROCS=2"}, os.Environ()...)                      // or dozens of runtimes spin on every core
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true} // or a frozen child gets SIGHUP when our shell exits
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig follows the thread
		started <- p.cmd.Start()
		_ = p.cmd.Wait() // ProcessState has the result
		p.ended = now()
		close(p.done)
	}()
	must(<-started)
	return p
}

func (p *proc) pid() int                { return p.cmd.Process.Pid }
func (p *proc) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }
func (p *proc) kill()                   { p.signal(syscall.SIGKILL); <-p.done }
func (p *proc) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func sh(argv ...string) string {
	out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("%v: %v: %s", argv, err, out))
	}
	return string(out)
}

// host is a place to run processes: the harness's own namespace, or one of its own on the bridge.
type host struct {
	ip     string
	holder *proc
	slept  time.Duration // how far its monotonic clock is behind, from suspends
	uplink uplink
	lag    atomic.Int64 // nanoseconds by which the wire holds back what is sent to it. A cut also drops what is held back
	clock  string       // the file with its clock's error, if the programs were built to read one
}

func (h *host) wrap(argv ...string) []string {
	if h.holder == nil {
		return argv
	}
	if h.clock != "" {
		argv = append([]string{"env", "RINGSTRESS_CLOCK=" + h.clock}, argv...)
	}
	return append([]string{"nsenter", "--net", "--target", strconv.Itoa(h.holder.pid())}, argv...)
}

type peer struct {
	leaving *proc
	*host
	n              int
	id, home, addr string
	position       uint64
	powerCuts      bool
	damaged        atomic.Bool // its store has been, so it may exit with status 1

	mu     sync.Mutex
	proc   *proc // nil while it is meant to be down
	frozen bool
}

func (p *peer) String() string { return fmt.Sprintf("p%02d", p.n) }

func (p *peer) running() *proc {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frozen {
		return nil
	}
	return p.proc
}

type shape struct {
	peers, cohort, standbys, arcPeers int
	hosts                             bool    // each peer gets a network namespace
	cores                             string  // for taskset, if the peers are to be confined
	memory                            string  // the peers' --memory, if not the default
	diskMB                            int     // if set, each peer's home is on an ext4 disk of its own
	fileSystem                        string  // of those disks, if not ext4
	powerCuts                         bool    // a kill also loses what was not synced. It needs diskMB
	phones                            int     // of every ten peers, how many only dial out
	wan                               weather // if it has a delay, hosts are joined by the wire
	mbit                              float64 // each peer's uplink on the wire, or 0
	old                               bool    // the ring begins on an earlier release

	limits []string // for prlimit, if the peers are to have any
}

type ring struct {
	shape
	dir, bin, app   string
	mu              sync.Mutex
	all             []*peer
	machines        []*host
	crashes         []string
	stewards        []string // their directories
	wire            *wire
	peerIPs, appIPs int
	leapt           time.Duration // how much time every host has skipped
	alarms          []string      // lines that no honest ring should log
	trap            atomic.Pointer[trap]
}

const (
	hubIP    = "10.213.0.254"
	firstApp = 128 // the last byte of an address. Peers have those below
)

func newRing(name string, s shape) *ring {
	dir := filepath.Join(outDir, name)
	r := &ring{shape: s, dir: dir, bin: filepath.Join(outDir, "ringcohort"), app: filepath.Join(dir, "app.json"), stewards: []string{dir + "/steward"}}
	if s.old {
		r.bin += ".old"
	}
	must(os.RemoveAll(dir))
	must(os.MkdirAll(dir, 0o755))
	sh("ip", "link", "set", "lo", "up")
	if s.hosts && s.wan.delay > 0 {
		r.wire = newWire(s.wan)
		r.wire.plug("hub", hub)
		sh("sh", "-c", "ip addr add "+hubIP+"/24 dev hub && ip link set hub up")
	} else if s.hosts {
		sh("nft", "table bridge count { chain f { type filter hook forward priority 10; "+
			"ip saddr 10.213.0.0/25 ip daddr 10.213.0.0/25 ip protocol udp counter; ip saddr 10.213.0.0/25 ip daddr 10.213.0.0/25 ip protocol tcp counter; }; }")
		sh("ip", "link", "add", "br0", "type", "bridge")
		sh("ip", "link", "set", "br0", "address", "02:00:00:00:00:fe", "up")
		sh("ip", "addr", "add", hubIP+"/24", "dev", "br0")
	}
	sh(r.bin, "keygen", "steward", "--out", dir+"/steward")
	args := []string{r.bin, "init", "--steward", dir + "/steward", "--out", dir + "/charter.json",
		"--cohort", strconv.Itoa(s.cohort), "--standbys", strconv.Itoa(s.standbys), "--arc-peers", strconv.Itoa(s.arcPeers)}
	for range s.peers {
		args = append(args, r.invite().home)
	}
	say("%s: %s", name, strings.SplitN(strings.SplitN(sh(args...), "\n", 2)[0], ": ", 2)[1])
	for _, p := range r.all {
		sh(r.bin, "found", "--home", p.home, "--charter", dir+"/charter.json")
		r.start(p)
	}
	r.app = r.newApp("app")
	db := r.open()
	defer db.Close()
	for i := range 64 {
		if _, ok := until(time.Minute, func() bool {
			if s.old {
				_, status := r.command(hub, time.Minute, "put", fmt.Sprint("ready", i), "", "--app", r.app)
				return status == 0
			}
			_, err := db.Put(context.Background(), fmt.Sprint("ready", i), nil)
			return err == nil
		}); !ok {
			panic("the new ring takes no writes")
		}
	}
	for _, p := range r.all {
		r.identify(p)
	}
	return r
}

func (r *ring) newApp(name string) string {
	file := filepath.Join(r.dir, name+".json")
	sh(r.bin, "invite", "app", name, "--steward", r.stewards[0], "--out", file)
	return file
}

func (r *ring) open(options ...ringcohort.Option) *ringcohort.Client {
	return get(ringcohort.Open(r.app, append([]ringcohort.Option{ringcohort.Remember("")}, options...)...))
}

func (r *ring) newHost(forApp bool) *host {
	if !r.hosts {
		return &host{ip: "127.0.0.1"}
	}
	return r.hostAt(r.newAddress(forApp))
}

func (r *ring) newAddress(forApp bool) string {
	if forApp {
		r.appIPs++
		return fmt.Sprint("10.213.0.", firstApp+r.appIPs)
	}
	r.peerIPs++
	return fmt.Sprint("10.213.0.", r.peerIPs)
}

func (r *ring) hostAt(ip string) *host {
	n := len(r.machines) + 1
	h := &host{ip: ip, holder: spawn(os.DevNull, "unshare", "--net", "sleep", "infinity")}
	pid, link := strconv.Itoa(h.holder.pid()), fmt.Sprint("v", n)
	until(time.Minute, func() bool { name, _ := os.ReadFile("/proc/" + pid + "/comm"); return string(name) == "sleep\n" })
	if r.wire != nil {
		r.wire.plug(link, h)
		sh("ip", "link", "set", link, "netns", pid, "name", "eth0")
	} else {
		sh("ip", "link", "add", link, "type", "veth", "peer", "name", "eth0", "netns", pid)
		sh("ip", "link", "set", link, "master", "br0", "up")
	}
	sh(h.wrap("sh", "-c", "ip link set lo up && ip addr add "+h.ip+"/24 dev eth0 && ip link set eth0 up")...)
	// RINGSTRESS_CLOCKS gives each host a clock that can be wrong, or leap; the gain was not measured. It is off because it
	// needs programs built with a changed package time. run.sh turns it on for the trials that move clocks. See
	// journal/promises-check.md.
	if os.Getenv("RINGSTRESS_CLOCKS") != "" {
		h.clock = r.dir + "/" + link + ".clock"
		must(os.WriteFile(h.clock, make([]byte, 16), 0o644))
		h.leap(r.leapt, r.leapt)
	}
	r.machines = append(r.machines, h)
	return h
}

// filter replaces the network's rules. ARP passes, so a cut is silent. The hub is never cut off.
func (r *ring) filter(rules ...rule) {
	if len(rules) > 0 {
		fault("network")
	}
	if r.wire != nil {
		r.wire.rules.Store(&rules)
		return
	}
	file, text := r.dir+"/rules.nft", ""
	for _, rule := range rules {
		text += rule.nft() + "\n"
	}
	must(os.WriteFile(file, []byte("table bridge cut\ndelete table bridge cut\ntable bridge cut {\nchain f {\ntype filter hook forward priority 0\n"+
		text+"}\n}\n"), 0o644))
	sh("nft", "-f", file)
}

// betweenPeers counts the packets that peers have sent each other.
func (r *ring) betweenPeers() (udp, tcp int64) {
	if r.wire != nil {
		return r.wire.udp.Load(), r.wire.tcp.Load()
	}
	counters := strings.Split(sh("nft", "list", "table", "bridge", "count"), "packets ")
	get(fmt.Sscan(counters[1], &udp))
	get(fmt.Sscan(counters[2], &tcp))
	return udp, tcp
}

var faults = struct {
	sync.Mutex
	by map[string]int
}{by: map[string]int{}}

// fault counts one that was injected.
func fault(kind string) {
	faults.Lock()
	defer faults.Unlock()
	faults.by[kind]++
}

// trap springs at the first line that any peer logs with some words in it.
type trap struct {
	words  string
	strike func(p *peer)
}

func (r *ring) heard(p *peer, line string) {
	if t := r.trap.Load(); t != nil && strings.Contains(line, t.words) && p.running() != nil && r.trap.CompareAndSwap(t, nil) {
		go t.strike(p)
	}
	for _, words := range []string{"results differ from the certified", "data differs from the voters", "cannot be run", "no voter may sign", "corrupt store", "message that is too large", "panic", "DATA RACE"} {
		if strings.Contains(line, words) {
			r.mu.Lock()
			r.alarms = append(r.alarms, fmt.Sprint(p, " ", line))
			r.mu.Unlock()
		}
	}
}

// addresses gives those of the live peers that accept connections.
func (r *ring) addresses() (all []string) {
	for _, p := range r.live() {
		if p.addr != "" {
			all = append(all, p.addr)
		}
	}
	return all
}

func (r *ring) invite() *peer {
	n := len(r.peerList())
	p := &peer{host: r.newHost(false), n: n, home: fmt.Sprintf("%s/p%02d", r.dir, n), powerCuts: r.powerCuts}
	p.uplink.limit(r.mbit)
	if r.diskMB > 0 {
		must(os.Mkdir(p.home+".disk", 0o755))
		if size := fmt.Sprint(r.diskMB, "M"); r.fileSystem == "" {
			sh("mkfs.ext4", "-q", "-m0", "-E", "nodiscard", p.home+".img", size)
			p.mount()
		} else {
			sh("truncate", "-s", size, p.home+".img")
			sh("mkfs."+r.fileSystem, "-q", p.home+".img")
			sh("mount", "-o", "loop", p.home+".img", p.home+".disk")
			sh("touch", p.home+".disk/hog") // a nearly full XFS makes no new file
		}
		must(os.Symlink(p.home+".disk/home", p.home))
		must(os.Mkdir(p.home+".disk/home", 0o700))
	}
	args := []string{r.bin, "invite", "peer", "--steward", r.stewards[0], "--out", p.home}
	if n < 2 || n*7%10 >= r.phones {
		p.addr = fmt.Sprint(p.ip, ":", 13000+n)
		args = append(args, "--advertise", p.addr)
	}
	sh(args...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = append(r.all, p)
	return p
}

func (r *ring) peerList() []*peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]*peer(nil), r.all...)
}

func (r *ring) live() (live []*peer) {
	for _, p := range r.peerList() {
		if p.running() != nil {
			live = append(live, p)
		}
	}
	return live
}

func (r *ring) byID(id string) *peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.all {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (r *ring) unidentified(p *peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return p.id == ""
}

func (r *ring) identify(p *peer) {
	if _, ok := until(30*time.Second, func() bool {
		s := r.status(p)
		if s != nil {
			r.mu.Lock()
			p.id, p.position = s.ID, get(strconv.ParseUint(s.Position, 16, 64))
			r.mu.Unlock()
		}
		return s != nil
	}); !ok {
		panic(p.String() + " has no status")
	}
}

func (r *ring) join(flags ...string) *peer {
	fault("join")
	via, p := r.addresses(), r.invite()
	r.start(p, append(flags, "--join", strings.Join(via[max(0, len(via)-8):], ","))...)
	r.identify(p)
	return p
}

// start runs a peer, and notes a crash if it ends while it is still meant to be up.
func (r *ring) start(p *peer, flags ...string) {
	argv := append([]string{r.bin, "peer", "--home", p.home}, flags...)
	if r.memory != "" {
		argv = append(argv, "--memory", r.memory)
	}
	if r.cores != "" {
		argv = append([]string{"taskset", "-c", r.cores}, argv...)
	}
	if r.limits != nil {
		argv = slices.Concat([]string{"prlimit"}, r.limits, argv)
	}
	started := spawnHeard(p.home+".log", func(line string) { r.heard(p, line) }, p.wrap(argv...)...)
	p.mu.Lock()
	p.proc, p.frozen = started, false
	p.mu.Unlock()
	go func() {
		<-started.done
		p.mu.Lock()
		crashed := p.proc == started
		if crashed {
			p.proc = nil
		}
		p.mu.Unlock()
		if crashed && (!p.damaged.Load() || started.cmd.ProcessState.ExitCode() != 1) {
			say("CRASH %v: %v", p, started.cmd.ProcessState)
			r.mu.Lock()
			r.crashes = append(r.crashes, fmt.Sprint(p, " ", started.cmd.ProcessState))
			r.mu.Unlock()
		}
	}()
}

// disown gives a peer's process, whose end is now expected.
func (p *peer) disown() *proc {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.proc
	p.proc = nil
	return was
}

// beginLeaving keeps later faults off the peer, and remembers that its process still runs.
func (p *peer) beginLeaving() *proc {
	fault("leave")
	was := p.disown()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = was
	return was
}

func (p *peer) stillLeaving() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leaving != nil && !p.leaving.exited()
}

func (p *peer) kill() {
	if was := p.disown(); was != nil {
		if fault("kill"); p.powerCuts {
			p.losePower(was)
		}
		was.kill()
	}
}

// losePower aborts a peer's file system under it, which loses what was not synced, and mounts it again.
func (p *peer) losePower(was *proc) {
	was.signal(syscall.SIGSTOP)
	sh("mount", "-o", "remount,abort", p.home+".disk")
	was.kill()
	// A status command may still have a file open there.
	if _, ok := until(10*time.Second, func() bool { return exec.Command("umount", p.home+".disk").Run() == nil }); !ok {
		panic(p.String() + "'s disk stays busy")
	}
	p.mount()
}

func (p *peer) freeze(on bool) {
	if on {
		fault("pause")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frozen = on; p.proc != nil {
		p.proc.signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[on])
	}
}

// mount is private to the run's mount namespace, and frees its loop device when that ends.
func (p *peer) mount() { sh("mount", "-o", "loop,errors=remount-ro", p.home+".img", p.home+".disk") }

func (p *peer) wipe() { fault("disk"); must(os.RemoveAll(p.home + "/data")) }

// close stops everything and deletes the stores. Logs and histories stay.
func (r *ring) close() {
	if os.Getenv("GOCOVERDIR") != "" { // a peer that is killed writes no counts
		each(r.live(), func(p *peer) {
			was := p.disown()
			was.signal(syscall.SIGTERM)
			until(time.Minute, was.exited)
			was.kill()
		})
	}
	for _, p := range r.peerList() {
		p.kill()
	}
	for _, p := range r.peerList() {
		if r.diskMB > 0 {
			sh("umount", p.home+".disk")
			os.Remove(p.home + ".img")
			continue
		}
		p.wipe()
		os.RemoveAll(p.home + "/backup")
		os.RemoveAll(p.home + ".old")
	}
	for i, h := range r.machines {
		if r.wire == nil {
			sh("ip", "link", "del", fmt.Sprint("v", i+1))
		}
		h.holder.kill()
	}
	if r.hosts && r.wire == nil {
		sh("ip", "link", "del", "br0")
	}
}

func (r *ring) cli(p *peer, limit time.Duration, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	argv := p.wrap(append(append([]string{r.bin}, args...), "--home", p.home)...)
	return exec.CommandContext(ctx, argv[0], argv[1:]...).Output()
}

type arcStatus struct {
	Arc, Role, Coordinator string
	Epoch, Term, Height    uint64
	Generation, Bytes      uint64
	Rules                  uint64
	Current, Copying       bool
	Voters, Standbys       []string
}

// epoch orders an arc's cohorts across recoveries.
func (a arcStatus) epoch() uint64 { return a.Generation<<32 | a.Epoch }

type status struct {
	ID, Position string
	Reach        float64
	Checkpoint   uint64
	Barred       []string
	Stored       int64 `json:"stored_bytes"`
	In           int64 `json:"handoff_bytes_in"`
	Month        int64 `json:"month_bytes"`
	Reachable    struct {
		Public, Confirmed bool
		Advice            string
	}
	Arcs     []arcStatus
	Warnings []string
}

func (r *ring) status(p *peer) *status {
	var s status
	if out, err := r.cli(p, 3*time.Second, "status", "--json"); err != nil || json.Unmarshal(out, &s) != nil {
		return nil
	}
	return &s
}

// usage is what the kernel says of a process, in MB and seconds.
type usage struct {
	rss, peak, cpu, written, files float64
	fds, threads                   int
}

func usageOf(pid int) (u usage) {
	read := func(name string) string { b, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/", name)); return string(b) }
	field := func(text, name string) (v float64) {
		_, rest, _ := strings.Cut(text, "\n"+name+":")
		_, _ = fmt.Sscan(rest, &v) // a process that has ended uses nothing
		return v
	}
	st := read("status")
	u.rss, u.peak, u.threads = field(st, "VmRSS")*1024/1e6, field(st, "VmHWM")*1024/1e6, int(field(st, "Threads"))
	u.written = field(read("io"), "write_bytes") / 1e6
	if f := strings.Fields(read("stat")); len(f) > 14 {
		u.cpu = (get(strconv.ParseFloat(f[13], 64)) + get(strconv.ParseFloat(f[14], 64))) / 100
	}
	fds, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/fd"))
	u.fds = len(fds)
	return u
}

// usage's files leave the ballast out.
func (p *peer) usage() (u usage) {
	p.mu.Lock()
	if p.proc != nil {
		u = usageOf(p.proc.pid())
	}
	p.mu.Unlock()
	_ = filepath.WalkDir(p.home+"/data", func(_ string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && d.Name() != "ballast" {
			if info, err := d.Info(); err == nil {
				u.files += float64(info.Size()) / 1e6
			}
		}
		return nil
	})
	return u
}

// usage gives the mean and the most over the peers that have a process.
func (r *ring) usage() (mean, most usage) {
	var all []usage
	for _, p := range r.peerList() {
		if u := p.usage(); u.threads > 0 {
			all = append(all, u)
		}
	}
	n := float64(len(all))
	for _, u := range all {
		mean.rss, mean.cpu, mean.written, mean.files = mean.rss+u.rss/n, mean.cpu+u.cpu/n, mean.written+u.written/n, mean.files+u.files/n
		most = usage{max(most.rss, u.rss), max(most.peak, u.peak), max(most.cpu, u.cpu), max(most.written, u.written),
			max(most.files, u.files), max(most.fds, u.fds), max(most.threads, u.threads)}
	}
	return mean, most
}
