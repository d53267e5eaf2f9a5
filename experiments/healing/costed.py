#!/usr/bin/env python3
"""costed.py TREE OUT builds a ringlab whose simulator splits its CPU by kind of message. It changes no file.

With --cores and COSTS=FILE, a run writes each five seconds' messages and CPU to that file, for costs.py. A coordinator's are marked C:.
With FAIR=1 the cores are shared as a kernel shares them, equally among the busy, so that those who need most are starved first.
Every other machine then has a fifth less of them.
"""
import json, os, subprocess, sys, tempfile
tree, out = map(os.path.abspath, sys.argv[1:3])
scratch, replace = tempfile.mkdtemp(), {}
def put(path, text):
    name = os.path.join(scratch, path.replace('/', '_'))
    open(name, 'w').write(text)
    replace[os.path.join(tree, path)] = name
def patch(name, *pairs):
    path = 'internal/lab/sim/' + name
    text = open(os.path.join(tree, path)).read()
    for old, new in pairs:
        if old not in text:
            print('no', old, 'in', path)
        text = text.replace(old, new)
    put(path, text)
put('internal/lab/sim/costs.go', '''package sim
import ("fmt"; "os"; "reflect"; "runtime"; "strings"; "sync"; "time"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire")
type costKey struct { slot int; name string }
var (costMu sync.Mutex; costs = map[costKey][2]int64{}; costSlot int; costFile, _ = os.Create(os.Getenv("COSTS")))
func kindOf(m wire.Message) string {
	name := reflect.TypeOf(m).Elem().Name()
	if s, ok := m.(*wire.Submit); ok && len(s.Entries) > 0 {
		name += fmt.Sprint("/step", s.Entries[0].Step, map[bool]string{true: "/relayed"}[s.Relayed])
	}
	return name
}
func packetKind(p *link.Packet) string {
	if p.Number == 1 { return "(session)" }
	if p.Padding > 0 { return "(padding)" }
	if len(p.Shards) == 0 && p.Ping { return "(pings)" }
	if len(p.Shards) == 0 { return "(acks)" }
	return kindOf(p.Shards[0].Note.(*note).message)
}
func (h *Host) note(name string, n int64, cost time.Duration) {
	costMu.Lock(); defer costMu.Unlock()
	if h.shard.now < h.leadsUntil { name = "C:" + name }
	slot := int(h.shard.now / (5 * time.Second))
	if slot > costSlot {
		for k, v := range costs { fmt.Fprintln(costFile, 5*k.slot, k.name, v[0], v[1]) }
		clear(costs); costSlot = slot
	}
	if h.processor == nil { cost = 0 }
	v := costs[costKey{slot, name}]
	costs[costKey{slot, name}] = [2]int64{v[0] + n, v[1] + cost.Microseconds()}
}
func (h *Host) who() string {
	switch {
	case h.peer: return ""
	case h.config.Page: return "@page"
	case h.config.MaxLinks > 0: return "@app"
	}
	return "@device"
}
func (h *Host) sent(m wire.Message) {
	switch m.(type) {
	case *wire.Proposal, *wire.Manifest, *wire.ReadRound: h.leadsUntil = h.shard.now + time.Second
	}
	h.note(kindOf(m) + h.who(), 1, 0)
}
// whyDial names the two innermost callers in the product.
func whyDial() (why string) {
	pcs := make([]uintptr, 24)
	frames := runtime.CallersFrames(pcs[:runtime.Callers(2, pcs)])
	for frame, more := frames.Next(); more && strings.Count(why, ":") < 2; frame, more = frames.Next() {
		if name := frame.Function[strings.LastIndex(frame.Function, ".")+1:]; !strings.Contains(frame.Function, "/lab/") && !strings.HasPrefix(strings.ToLower(name), "send") { why += ":" + name }
	}
	return why
}
var fair = os.Getenv("FAIR") != ""
// share keeps one of a processor's processes busy.
func (p *processor) share(free *time.Duration, cost, now time.Duration) {
	if now >= p.countedAt + 200*time.Microsecond {
		busy := 0
		for _, until := range p.processes { if *until > now { busy++ } }
		p.countedAt, p.stretch = now, max(1, float64(busy + 1) / (float64(p.cores) * p.speed))
	}
	*free, p.used = max(*free, now) + time.Duration(float64(cost) * p.stretch), p.used + cost
}
func (h *Host) spendOnPacket(p *link.Packet, bytes int, other ...*Host) {
	own, all := packetWork(p, bytes), packetWork(p, bytes, other...)
	if !fair || h.processor == nil { own = all }
	if h.spendAs(packetKind(p), own); all > own {
		(&Host{shard: h.shard, processor: h.processor}).note("(clients)", 0, all - own)
		c := &h.processor.clients[p.Session % 4]
		*c = min(*c, h.shard.now + time.Second)
		h.processor.share(c, all - own, h.shard.now)
	}
}
func (h *Host) spendAs(name string, cost time.Duration) { h.note(name, 0, cost); h.spend(cost) }
''')
patch('cpu.go', ('h.spend(handlingCost(m))', 'h.spendAs(kindOf(m), handlingCost(m))'), ('h.spend(wakeCost)', 'h.spendAs("(wake)", wakeCost)'),
      ('	cores int\n', '	cores int\n	processes []*time.Duration; clients [4]time.Duration; countedAt time.Duration; stretch, speed float64\n'),
      ('	return all\n', '	for i := range all { p := &all[i]; p.stretch, p.speed = 1, 1 - 0.2*float64(i%2); for c := range p.clients { p.processes = append(p.processes, &p.clients[c]) } }\n	return all\n'),
      ('if p := h.processor; p != nil {', 'if p := h.processor; p != nil && fair { p.share(&h.free, cost, h.shard.now) } else if p != nil {'),
      ('h.turn = max(e.at, h.processor.free)', 'h.turn = max(e.at, h.processor.free, h.free)'))
patch('host.go', ('	processor   *processor', '	processor   *processor; free, leadsUntil time.Duration'),
      ('w.shards[index%n%len(w.shards)]', 'w.shards[index%n%len(w.shards)]; h.processor.processes = append(h.processor.processes, &h.free)'))
patch('link.go', ('.spend(packetWork(packet, bytes, c.host.world.hostsAt(to.Addr())...))', '.spendOnPacket(packet, bytes, c.host.world.hostsAt(to.Addr())...)'),
      ('.spend(packetWork(s.packet, s.bytes, speaker))', '.spendOnPacket(s.packet, s.bytes, speaker)'))
patch('conn.go', ('e.other, e.far, e.sender.Grant = ', 'p.host.note("(opened)" + p.host.who() + e.why, 1, 0); e.other, e.far, e.sender.Grant = '),
      ('p.host.traffic.Dials++', 'p.host.traffic.Dials++; e.why = whyDial(); p.host.note("(dialled)" + p.host.who() + e.why, 1, 0)'), ('type end struct {', 'type end struct { why string'),
      ('.spend(handshakeCost)', '.spendAs("(handshake)", handshakeCost)'), ('.spend(carryingCost', '.spendAs("(tcp)", carryingCost'))
patch('door.go', ('.spend(handshakeCost)', '.spendAs("(door)", handshakeCost)'))
patch('relay.go', ('.spend(packetWork', '.spendAs("(relay)", packetWork'))
patch('stream.go', ('h.spend(', 'h.spendAs("(tcp)", '))
patch('process.go', ('h.traffic.MessagesOut++', 'h.traffic.MessagesOut++; h.sent(m)'))
json.dump({'Replace': replace}, open(scratch + '/overlay.json', 'w'))
sys.exit(subprocess.call(['go', 'build', '-overlay', scratch + '/overlay.json', '-o', out, './cmd/ringlab'], cwd=tree))
