package rack

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/diary"
	"github.com/lanternfield/ringcohort/internal/lab/real/faultfs"
	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/lab/real/subject"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

const (
	// powerOffPatience is for a child on a crowded machine to take back its unsynced writes.
	powerOffPatience = 5 * time.Second
	// diaryLag is how long a host may have run on after its diary's last page.
	diaryLag = time.Second
	// startsPerVolume keeps a resumed host from using a Sample.Run again.
	startsPerVolume = 1 << 16
)

// member is one of this host's peers, through all its starts.
type member struct {
	rack   *Rack
	index  int
	home   string
	latest atomic.Pointer[record.Sample]

	mu sync.Mutex
	wish
	child  *child
	starts int
	// dismissed is set once the child has been told to end.
	dismissed bool
}

// wish is what the events so far want of a peer.
type wish struct {
	subject.Order
	up, frozen, damaged bool
	moves               int
}

func (w *wish) apply(event *plan.Event) {
	switch event.Action {
	case plan.Join, plan.Start:
		w.up, w.frozen, w.Leave = true, false, false
	case plan.Stop, plan.Kill, plan.PowerLoss:
		w.up = false
	case plan.Leave:
		w.Leave = true
	case plan.Freeze, plan.Thaw:
		w.frozen = event.Action == plan.Freeze
	case plan.Wipe, plan.Restore, plan.Damage:
		w.damaged = event.Action == plan.Damage
	case plan.Move:
		w.moves++
	case plan.FillDisk, plan.FreeDisk:
		w.DiskFull = event.Action == plan.FillDisk
	case plan.StepClock:
		w.ClockOffset += event.By
	case plan.SetCapacity:
		w.Capacity = event.Capacity
	case plan.Lie:
		w.Lie = event.Behaviour
	}
}

func newMember(r *Rack, index int) *member {
	peer := &r.Plan.Members[index]
	return &member{
		rack: r, index: index, home: filepath.Join(r.dir, peer.Name), starts: r.Restarts * startsPerVolume,
		wish: wish{Order: subject.Order{Capacity: peer.Capacity, ClockOffset: peer.ClockOffset}, up: peer.Founder},
	}
}

// follow starts the peer and carries out its events, each at its time.
func (m *member) follow(events []plan.Event, past *diary.Past) {
	if !m.rack.Await(-m.rack.Plan.Warmup.Duration) {
		return
	}
	m.mu.Lock()
	if past != nil {
		events = m.resume(events, past.Until)
	} else if m.up {
		m.start()
	}
	m.mu.Unlock()
	for _, event := range events {
		if !m.rack.Await(event.At) {
			return
		}
		m.carryOut(event)
	}
}

// resume brings the peer to where the plan has it now, after its host went down, and gives the
// events that are still to come. One that was leaving stays away.
func (m *member) resume(events []plan.Event, lastAlive time.Duration) []plan.Event {
	for ; len(events) > 0 && events[0].At <= lastAlive; events = events[1:] {
		m.apply(&events[0])
	}
	m.rack.recorder.Event(plan.Event{At: min(m.rack.Now(), lastAlive+diaryLag), Action: plan.PowerLoss, Fault: HostFault, Peer: m.index})
	for ; len(events) > 0 && events[0].At <= m.rack.Now(); events = events[1:] {
		m.apply(&events[0])
		m.changeDisk(events[0].Action)
		if action := events[0].Action; action != plan.Start && action != plan.Join && action != plan.Thaw {
			m.rack.recorder.Event(events[0])
		}
	}
	if m.up && !m.Leave && !m.frozen {
		m.restart(HostFault)
	}
	return events
}

// HostFault is the Fault of an event that struck a whole host from outside the plan.
const HostFault = -2

// carryOut notes a peer as running before it is, and as stopped only once it is.
func (m *member) carryOut(event plan.Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.apply(&event)
	event.At = m.rack.Now()
	switch c := m.child; event.Action {
	case plan.Join, plan.Start:
		m.start()
	case plan.Backup, plan.Wipe, plan.Restore, plan.Damage:
		m.changeDisk(event.Action)
	case plan.Kill, plan.PowerLoss, plan.Stop, plan.Freeze:
		if c != nil {
			m.halt(c, event.Action)
		}
		if event.Action != plan.Stop {
			event.At = m.rack.Now()
		}
	default:
		if c != nil {
			m.dismissed = m.dismissed || m.Leave
			c.tell(&m.Order)
		}
		if c != nil && event.Action == plan.Thaw {
			proc.Thaw(c.Process)
		} else if c == nil && m.up && (event.Action == plan.Thaw || event.Action == plan.FreeDisk) {
			m.restart(event.Fault)
		}
	}
	m.rack.recorder.Event(event)
}

func (m *member) halt(c *child, how plan.Action) {
	switch how {
	case plan.Freeze:
		proc.Freeze(c.Process)
	case plan.Stop:
		m.dismissed = true
		_ = c.Process.Signal(syscall.SIGTERM) // fails only if it has ended
		go c.killAfter(plan.StopGrace)
	case plan.PowerLoss:
		c.tell(&subject.Order{PowerOff: true})
		proc.Thaw(c.Process)
		c.killAfter(powerOffPatience)
		m.kill()
	default:
		m.kill()
	}
}

func (m *member) kill() {
	if m.child != nil {
		m.child.killAfter(0)
		m.child = nil
	}
}

func (m *member) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
}

// restart is a start that the plan lacks.
func (m *member) restart(fault int) {
	m.rack.recorder.Event(plan.Event{At: m.rack.Now(), Action: plan.Start, Fault: fault, Peer: m.index})
	m.start()
}

// introductions are the addresses that the peer starts from.
func (m *member) introductions() []string {
	r := m.rack
	addrs := r.genesis.Join(r.Plan.Members[m.index].Name)
	for _, door := range r.Plan.DoorsAt(r.Now()) {
		if m.index >= r.Plan.Peers && door != m.index {
			addrs = append(addrs, r.addrOf(door, 0))
		}
	}
	return addrs
}

func (m *member) start() {
	m.kill()
	r, peer := m.rack, &m.rack.Plan.Members[m.index]
	if r.ctx.Err() != nil {
		return
	}
	c, err := spawn(r.Program, filepath.Join(r.Logs, peer.Name+".log"), &subject.Config{
		Home: m.home, Node: m.index, Addr: r.addrOf(m.index, m.moves), Join: m.introductions(), Network: r.world,
		Zero: r.zero, Schedule: *r.metering, FitThreads: r.FitThreads, SyncTakes: peer.Class.Sync.Duration, SlowDisk: peer.Class.SlowDisk(),
		Own: peer.Network, Metered: *peer.Class.Metered, DeclaredBytes: r.Plan.DeclaredBytes(), First: m.Order, Liar: r.liar(peer),
	})
	if err != nil {
		r.recorder.Problem("peer %d could not be started: %v", m.index, err)
		return
	}
	if r.Spread != nil {
		proc.Nice(c.Process, r.Spread.Nice)
	}
	m.child, m.dismissed, m.starts = c, false, m.starts+1
	run := m.starts
	go func() {
		c.watch(func(sample *record.Sample) { m.heard(sample, run) })
		m.latest.Store(nil)
		close(c.ended)
		m.lost(c)
	}()
}

func (m *member) heard(sample *record.Sample, run int) {
	if sample.Run = run; sample.Spent != nil {
		m.rack.recorder.Spent(sample.Spent.On(m.rack.host()))
		sample.Spent = nil
	}
	m.rack.kinds.Add(sample.Kinds)
	sample.Kinds = nil
	m.latest.Store(sample)
	if sample.At > -m.rack.Plan.Record.StatusEvery.Duration {
		kept := *sample
		kept.Arcs = append(kept.Arcs[:0:0], kept.Arcs...) // the recorder changes them
		m.rack.recorder.Sample(kept)
	}
}

// lost deals with a child that ended unasked. A peer is right to stop, with a plain error, when
// its disk is full or damaged, and the lab then starts it again as its owner would.
func (m *member) lost(c *child) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child != c {
		return
	}
	m.child = nil
	state, r := c.ProcessState, m.rack
	if m.dismissed && (state.Success() || !state.Exited()) {
		return
	}
	r.recorder.Event(plan.Event{At: r.Now(), Action: plan.Kill, Fault: -1, Peer: m.index})
	words := c.lastWords()
	switch plain := state.ExitCode() == 1; {
	case plain && strings.Contains(words, faultfs.ErrFull.Error()):
	case plain && m.damaged:
		m.damaged = false // the next start must set the store aside
	default:
		m.up = false
		problem := fmt.Sprintf("peer %d ended by itself at %v (%v): %s", m.index, r.Now().Round(time.Millisecond), state, words)
		r.recorder.Problem("%s", problem)
		r.say("%s", problem)
	}
	if m.up && !m.DiskFull {
		m.restart(-1)
	}
}
