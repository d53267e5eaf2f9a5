package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// rule drops the packets that match all of its fields that are set.
type rule struct {
	from, to []*host
	percent  int
	protocol string // udp or tcp
	longer   int    // than this many bytes
}

func drop(from, to []*host) rule { return rule{from: from, to: to} }

func (r rule) nft() (text string) {
	set := func(hosts []*host) string {
		var ips []string
		for _, h := range hosts {
			ips = append(ips, h.ip)
		}
		return "{" + strings.Join(ips, ",") + "} "
	}
	text = "meta protocol ip "
	if r.from != nil {
		text += "ip saddr " + set(r.from) + "ip daddr " + set(r.to)
	}
	if r.protocol != "" {
		text += "ip protocol " + r.protocol + " "
	}
	if r.longer > 0 {
		text += fmt.Sprint("ip length > ", r.longer, " ")
	}
	if r.percent > 0 {
		text += fmt.Sprint("numgen random mod 100 < ", r.percent, " ")
	}
	return text + "drop"
}

func (r rule) drops(from, to *host, protocol string, size int) bool {
	return (r.from == nil && from != hub && to != hub || slices.Contains(r.from, from) && slices.Contains(r.to, to)) && (r.protocol == "" || r.protocol == protocol) &&
		size > r.longer && (r.percent == 0 || rand.N(100) < r.percent)
}

// weather is what the wire does to every packet.
type weather struct {
	delay, jitter time.Duration // one way
	loss, repeats float64       // percent. A repeat comes up to 3 s late
}

// uplink is a host's line out, which has no limit until it is given one.
type uplink struct {
	mu   sync.Mutex
	mbit float64
	idle time.Duration // when its queue will be empty
	sent atomic.Int64  // bytes
}

func (u *uplink) limit(mbit float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.mbit = mbit
}

// send gives how long a packet takes to leave. One that would queue for over 100 ms does not fit.
func (u *uplink) send(bytes int) (took time.Duration, fits bool) {
	u.sent.Add(int64(bytes))
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.mbit == 0 {
		return 0, true
	}
	at := now()
	if u.idle-at > 100*time.Millisecond {
		return 0, false
	}
	u.idle = max(u.idle, at) + time.Duration(float64(bytes)*8000/u.mbit)
	return u.idle - at, true
}

// wire joins the hosts' TUN devices in place of the bridge, and delays, drops, repeats and reorders their packets.
// Peers that are under 2 ms apart use TCP, so only this makes them talk to each other over UDP.
type wire struct {
	ports   [256]atomic.Pointer[port] // by the address's last byte
	doubles [256]atomic.Pointer[port] // second hosts at those addresses. A packet goes to the first that no rule keeps it from
	rules   atomic.Pointer[[]rule]
	weather atomic.Pointer[weather]
	held    atomic.Pointer[detention]
	// udp and tcp count the packets between peers.
	udp, tcp atomic.Int64
	// carried counts all packets, and late those that the harness delivered over 10 ms after they were due.
	carried, late atomic.Int64

	mu    sync.Mutex
	tick  int64          // the last millisecond that was delivered
	wheel [4096][]packet // by the millisecond in which each is due
}

type port struct {
	*host
	fd int
}

type packet struct {
	fd    int
	bytes []byte
	due   time.Duration
}

func newWire(w weather) *wire {
	// A real network does not wait for a core. This raises the priority of our own session only, and fails if Linux does not share by session.
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		_ = os.WriteFile("/proc/self/autogroup", []byte("-15"), 0)
	}
	x := &wire{tick: now().Milliseconds()}
	x.weather.Store(&w)
	x.rules.Store(new([]rule))
	go func() {
		for range time.Tick(time.Millisecond) {
			var due []packet
			x.mu.Lock()
			for last := now().Milliseconds(); x.tick < last; {
				x.tick++
				slot := &x.wheel[x.tick%int64(len(x.wheel))]
				due, *slot = append(due, *slot...), nil
			}
			x.mu.Unlock()
			for _, p := range due {
				_, _ = unix.Write(p.fd, p.bytes) // a failure is one more lost packet
				if x.carried.Add(1); now()-p.due > 10*time.Millisecond {
					x.late.Add(1)
				}
			}
		}
	}()
	return x
}

func lastByte(ip string) byte { return netip.MustParseAddr(ip).As4()[3] }

// plug makes a device in this namespace, which the caller moves to its host.
func (x *wire) plug(name string, h *host) {
	fd, request := get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)), get(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	sh("ip", "link", "set", name, "txqueuelen", "5000")
	if last := lastByte(h.ip); !x.ports[last].CompareAndSwap(nil, &port{h, fd}) {
		x.doubles[last].Store(&port{h, fd})
	}
	go func() {
		device, buffer := os.NewFile(uintptr(fd), name), make([]byte, 2048)
		for {
			n, err := device.Read(buffer)
			if err != nil {
				return
			}
			if n >= 20 && buffer[0]>>4 == 4 {
				x.accept(h, slices.Clone(buffer[:n]))
			}
		}
	}()
}

// detention keeps what one host sends until it is opened.
type detention struct {
	from   *host
	opened chan struct{}
}

// detain keeps back all that a host sends until lift. Its later packets overtake those, which go on at deliver.
func (x *wire) detain(from *host) (lift, deliver func()) {
	fault("network")
	d := &detention{from, make(chan struct{})}
	x.held.Store(d)
	return func() { x.held.Store(nil) }, func() { close(d.opened) }
}

func (x *wire) accept(from *host, bytes []byte) {
	if d := x.held.Load(); d != nil && d.from == from {
		go func() {
			<-d.opened
			x.carry(from, bytes)
		}()
	} else if to := x.ports[bytes[19]].Load(); to != nil && to.lag.Load() > 0 {
		time.AfterFunc(time.Duration(to.lag.Load()), func() { x.carry(from, bytes) })
	} else {
		x.carry(from, bytes)
	}
}

func (x *wire) carry(from *host, bytes []byte) {
	to, w := x.ports[bytes[19]].Load(), x.weather.Load()
	protocol := map[byte]string{unix.IPPROTO_UDP: "udp", unix.IPPROTO_TCP: "tcp"}[bytes[9]]
	queued, fits := from.uplink.send(len(bytes))
	if to == nil || !fits || rand.Float64()*100 < w.loss {
		return
	}
	dropped := func(r rule) bool { return r.drops(from, to.host, protocol, len(bytes)) }
	if rules := *x.rules.Load(); slices.ContainsFunc(rules, dropped) {
		if to = x.doubles[bytes[19]].Load(); to == nil || slices.ContainsFunc(rules, dropped) {
			return
		}
	}
	if bytes[15] < firstApp && bytes[19] < firstApp {
		if protocol == "udp" {
			x.udp.Add(1)
		} else {
			x.tcp.Add(1)
		}
	}
	waits := []time.Duration{queued + w.delay + rand.N(w.jitter+1)}
	if rand.Float64()*100 < w.repeats {
		waits = append(waits, w.delay+rand.N(3*time.Second))
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, wait := range waits {
		due := now() + wait
		slot := &x.wheel[max(due.Milliseconds(), x.tick+1)%int64(len(x.wheel))]
		*slot = append(*slot, packet{to.fd, bytes, due})
	}
}
