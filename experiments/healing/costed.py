#!/usr/bin/env python3
"""costed.py TREE OUT builds a ringlab whose simulator splits its CPU by kind of message. It changes no file.

With --cores and COSTS=FILE, a run writes each five seconds' messages and CPU to that file, for costs.py.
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
import ("fmt"; "os"; "reflect"; "sync"; "time"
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
	if len(p.Shards) == 0 { return "(acks)" }
	return kindOf(p.Shards[0].Note.(*note).message)
}
func (h *Host) note(name string, n int64, cost time.Duration) {
	costMu.Lock(); defer costMu.Unlock()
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
func (h *Host) spendAs(name string, cost time.Duration) { h.note(name, 0, cost); h.spend(cost) }
''')
patch('cpu.go', ('h.spend(handlingCost(m))', 'h.spendAs(kindOf(m), handlingCost(m))'), ('h.spend(wakeCost)', 'h.spendAs("(wake)", wakeCost)'))
patch('link.go', ('.spend(packetWork(packet', '.spendAs(packetKind(packet), packetWork(packet'), ('.spend(packetWork(s.packet', '.spendAs(packetKind(s.packet), packetWork(s.packet'))
patch('conn.go', ('e.other, e.far, e.sender.Grant = ', 'p.host.note("(opened)" + p.host.who(), 1, 0); e.other, e.far, e.sender.Grant = '),
      ('p.host.traffic.Dials++', 'p.host.traffic.Dials++; p.host.note("(dialled)" + p.host.who(), 1, 0)'),
      ('.spend(handshakeCost)', '.spendAs("(handshake)", handshakeCost)'), ('.spend(carryingCost', '.spendAs("(tcp)", carryingCost'))
patch('door.go', ('.spend(handshakeCost)', '.spendAs("(door)", handshakeCost)'))
patch('relay.go', ('.spend(packetWork', '.spendAs("(relay)", packetWork'))
patch('stream.go', ('h.spend(', 'h.spendAs("(tcp)", '))
patch('process.go', ('h.traffic.MessagesOut++', 'h.traffic.MessagesOut++; h.note(kindOf(m) + h.who(), 1, 0)'))
json.dump({'Replace': replace}, open(scratch + '/overlay.json', 'w'))
sys.exit(subprocess.call(['go', 'build', '-overlay', scratch + '/overlay.json', '-o', out, './cmd/ringlab'], cwd=tree))
