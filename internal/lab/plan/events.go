package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Action is one thing that a runner does to a peer or to the network.
type Action string

// The actions.
const (
	// Join starts a new peer for the first time, and Start one that has run before.
	Join  Action = "join"
	Start Action = "start"
	// Leave has a peer hand everything over, and ends it once it has.
	Leave Action = "leave"
	// Stop has a peer pass on its coordinator's roles, and ends it within StopGrace.
	Stop      Action = "stop"
	Kill      Action = "kill"
	PowerLoss Action = "power_loss"
	Freeze    Action = "freeze"
	Thaw      Action = "thaw"
	// Backup copies a running peer's disk. The next four act on a stopped peer, just before Start.
	Backup  Action = "backup"
	Restore Action = "restore"
	Wipe    Action = "wipe"
	Damage  Action = "damage"
	Move    Action = "move"
	// FillDisk leaves a peer's file system no free bytes, until FreeDisk.
	FillDisk Action = "fill_disk"
	FreeDisk Action = "free_disk"
	// Cut parts the peers of Side and the clients of Apps from everyone else, until a Heal with the same Cut.
	Cut         Action = "cut"
	Heal        Action = "heal"
	StepClock   Action = "step_clock"
	SetCapacity Action = "set_capacity"
	// Lie starts a Behaviour, or with none ends it.
	Lie Action = "lie"
)

// StopGrace is how long a stopping peer may take to pass on its roles.
const StopGrace = 3 * time.Second

const (
	forever = time.Duration(math.MaxInt64)
	// backupAge is how stale an old disk is, if the traffic has run for that long.
	backupAge = 30 * time.Second
)

// Event is one action at one time.
type Event struct {
	At     time.Duration
	Action Action
	// Fault is an index into the scenario's faults, or -1 for background churn.
	Fault int
	// Peer is -1 for Cut and Heal.
	Peer int

	Cut        int
	Side, Apps []int
	// OneWay is "in" if packets still reach the side, and "out" if they still leave it.
	OneWay string

	By        time.Duration
	Capacity  uint64
	Behaviour string
}

// Blocks reports whether a cut stops a packet, given which of its two ends are on the cut's side.
func (e *Event) Blocks(fromSide, toSide bool) bool {
	return fromSide && !toSide && e.OneWay != "out" || toSide && !fromSide && e.OneWay != "in"
}

type span struct{ from, to time.Duration }

func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }

// timeline keeps two faults from holding one peer at once, so that every event finds the peer in
// the state that it expects.
type timeline struct {
	*Plan
	random *rand.Rand
	held   map[int][]span
	// rescaled keeps two faults from setting one budget at once.
	rescaled map[int][]span
	cuts     int
}

func (p *Plan) addEvents(fairShare float64) error {
	t := &timeline{Plan: p, random: p.Rand("faults", 0), held: map[int][]span{}, rescaled: map[int][]span{}}
	for i := range p.Faults {
		fault := &p.Faults[i]
		count := cmp.Or(fault.Count, max(1, int(math.Round(fault.Share*float64(p.Peers)))))
		var peers []int
		if fault.Kind == scenario.Join {
			peers = t.newcomers(fault, count, fairShare)
		} else if peers = t.draw(fault, count); len(peers) == 0 || len(peers) < fault.Count {
			return fmt.Errorf("/faults/%d finds only %d peers that no earlier fault holds: use more peers, or another time", i, len(peers))
		}
		t.strike(i, peers)
	}
	for peer := range p.Members {
		t.churn(peer)
	}
	slices.SortStableFunc(p.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if n := len(p.Events); n > 0 {
		p.Quiet = p.Events[n-1].At
	}
	return nil
}

func (t *timeline) newcomers(fault *scenario.Fault, count int, fairShare float64) (peers []int) {
	for range count {
		class := t.nextClass()
		if fault.Class != "" {
			class = &t.Classes[t.ClassIndex(fault.Class)]
		}
		t.held[len(t.Members)] = []span{{0, fault.End()}}
		peers = append(peers, len(t.Members))
		t.addPeer(class, fairShare, t.random)
	}
	return peers
}

func (t *timeline) free(peer int, during span) bool {
	return !slices.ContainsFunc(t.held[peer], during.overlaps)
}

func (t *timeline) draw(fault *scenario.Fault, count int) (peers []int) {
	during := span{fault.At.Duration, fault.End()}
	if fault.For.Duration == 0 {
		during.to = forever
	}
	// These can strike a peer in any state.
	holds := !slices.Contains([]scenario.FaultKind{scenario.Partition, scenario.ClockStep, scenario.Capacity}, fault.Kind)
	for _, peer := range t.random.Perm(len(t.Members)) {
		member := &t.Members[peer]
		if fault.Kind == scenario.Capacity && slices.ContainsFunc(t.rescaled[peer], during.overlaps) {
			continue
		}
		suits := cmp.Or(fault.Class, member.Class.Name) == member.Class.Name && (fault.Kind != scenario.Move || !member.Class.NAT)
		if len(peers) < count && suits && (!holds || t.free(peer, during)) {
			peers = append(peers, peer)
			if holds {
				t.held[peer] = append(t.held[peer], during)
			} else if fault.Kind == scenario.Capacity {
				t.rescaled[peer] = append(t.rescaled[peer], during)
			}
		}
	}
	return peers
}

func (t *timeline) strike(index int, peers []int) {
	fault := &t.Faults[index]
	for round := range fault.Times {
		at := fault.At.Duration + time.Duration(round)*fault.Every.Duration
		if fault.Kind == scenario.Partition {
			apps := t.random.Perm(len(t.Clients))[:len(t.Clients)*len(peers)/len(t.Members)]
			for device := len(t.Clients); device < t.ClientCount(); device++ {
				if t.random.IntN(len(t.Members)) < len(peers) {
					apps = append(apps, device)
				}
			}
			t.cut(index, at, peers, apps)
			continue
		}
		for i, peer := range peers {
			t.strikeOne(index, at+fault.Over.Duration/time.Duration(len(peers))*time.Duration(i), peer)
		}
	}
}

func (t *timeline) cut(index int, at time.Duration, side, apps []int) {
	fault := &t.Faults[index]
	t.cuts++
	t.Events = append(t.Events, Event{At: at, Action: Cut, Fault: index, Peer: -1, Cut: t.cuts, Side: side, Apps: apps, OneWay: fault.OneWay})
	if fault.For.Duration > 0 {
		t.Events = append(t.Events, Event{At: at + fault.For.Duration, Action: Heal, Fault: index, Peer: -1, Cut: t.cuts})
	}
}

// Place moves each cut that takes a stretch of the ring onto the peers that follow its first
// victim. Positions depend on the signature scheme, so a runner calls it before it uses Events.
func (p *Plan) Place(position func(peer int) ring.Position) {
	for i := range p.Events {
		e := &p.Events[i]
		if e.Action != Cut || !p.Faults[e.Fault].Stretch {
			continue
		}
		peers, start := make([]int, len(p.Members)), position(e.Side[0])
		for peer := range peers {
			peers[peer] = peer
		}
		slices.SortFunc(peers, func(a, b int) int { return cmp.Compare(position(a)-start, position(b)-start) })
		e.Side = peers[:len(e.Side)]
	}
}

var diskActions = map[string]Action{"empty": Wipe, "old": Restore, "damaged": Damage}

func (t *timeline) strikeOne(index int, at time.Duration, peer int) {
	fault, member := &t.Faults[index], &t.Members[peer]
	add := func(at time.Duration, e Event) {
		e.At, e.Fault, e.Peer = at, index, peer
		t.Events = append(t.Events, e)
	}
	both := func(do Event, undo ...Event) {
		add(at, do)
		for _, e := range undo {
			if fault.For.Duration > 0 {
				add(at+fault.For.Duration, e)
			}
		}
	}
	switch fault.Kind {
	case scenario.Join, scenario.Leave:
		both(Event{Action: Action(fault.Kind)})
	case scenario.Stop, scenario.Kill, scenario.PowerLoss:
		undo := []Event{{Action: Start}}
		if fault.Disk != "" {
			undo = []Event{{Action: diskActions[fault.Disk]}, {Action: Start}}
		}
		if fault.Disk == "old" {
			add(max(0, at-backupAge), Event{Action: Backup})
		}
		both(Event{Action: Action(fault.Kind)}, undo...)
	case scenario.Move:
		both(Event{Action: PowerLoss}, Event{Action: Move}, Event{Action: Start})
	case scenario.Freeze:
		both(Event{Action: Freeze}, Event{Action: Thaw})
	case scenario.FullDisk:
		both(Event{Action: FillDisk}, Event{Action: FreeDisk})
	case scenario.Isolate:
		t.cut(index, at, []int{peer}, nil)
	case scenario.ClockStep:
		both(Event{Action: StepClock, By: fault.By.Duration}, Event{Action: StepClock, By: -fault.By.Duration})
	case scenario.Capacity:
		scaled := max(1, uint64(float64(member.Capacity)*fault.Scale))
		both(Event{Action: SetCapacity, Capacity: scaled}, Event{Action: SetCapacity, Capacity: member.Capacity})
	case scenario.Lie:
		member.Liar = true
		both(Event{Action: Lie, Behaviour: fault.Behaviour}, Event{Action: Lie})
	}
}
