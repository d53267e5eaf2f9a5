package simrun

import (
	"fmt"
	"runtime/debug"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// damagedShare of a damaged disk's stored data has a bit flipped, which no checksum catches.
const damagedShare = 0.01

func (r *Run) act(event plan.Event) {
	r.recorder.Event(event)
	switch event.Action {
	case plan.Cut:
		r.cut(&event)
	case plan.Heal:
		r.heals[event.Cut]()
	default:
		r.strike(r.Ring.Peers[event.Peer], &event)
	}
}

// faulted lets a peer whose disk was damaged copy its arc again, as a real one does. In any other peer a fault is a crash.
func (r *Run) faulted(peer int, fault error) {
	if !r.damaged[peer] {
		panic(fault)
	}
}

// crashed notes a peer's panic. Stopping is the right answer to a damaged disk, and to nothing else.
func (r *Run) crashed(peer int, cause any) {
	at := r.Ring.Peers[peer].Elapsed() - r.plan.Warmup.Duration
	r.recorder.Event(plan.Event{At: at, Action: plan.Kill, Fault: -1, Peer: peer})
	if !r.damaged[peer] {
		r.recorder.Problem("peer %d crashed at %v: %v\n%s", peer, at, cause, debug.Stack())
	}
}

func (r *Run) cut(event *plan.Event) {
	side := make([]bool, len(r.Ring.Hosts()))
	for _, peer := range event.Side {
		side[r.Ring.Peers[peer].Index()] = true
	}
	for _, client := range event.Apps {
		side[r.clients[client].Index()] = true
	}
	r.heals[event.Cut] = r.Ring.Cut(func(from, to *sim.Host) bool { return event.Blocks(side[from.Index()], side[to.Index()]) })
}

func (r *Run) strike(peer *simring.Peer, event *plan.Event) {
	switch event.Action {
	case plan.Join, plan.Start:
		peer.Restart()
	case plan.Leave:
		peer.Leave()
	case plan.Stop:
		peer.Stop(plan.StopGrace)
	case plan.Kill:
		peer.Kill()
	case plan.PowerLoss:
		peer.PowerOff()
	case plan.Freeze:
		peer.Freeze()
	case plan.Thaw:
		peer.Thaw()
	case plan.Backup:
		r.backups[event.Peer] = peer.Disk().Backup()
	case plan.Wipe:
		peer.Wipe()
	case plan.Restore:
		peer.Kill()
		peer.Disk().Restore(r.backups[event.Peer])
	case plan.Damage:
		r.damaged[event.Peer] = true
		peer.Kill()
		peer.Disk().Damage(kv.Prefixed([]byte("d")), damagedShare)
	case plan.Move:
		peer.Move(fmt.Sprintf("%v:%d", peer, 7400+peer.Starts))
	case plan.FillDisk:
		peer.Disk().Resize(0)
	case plan.FreeDisk:
		peer.Disk().Resize(sim.DefaultDiskBytes)
	case plan.StepClock:
		peer.StepClock(event.By)
	case plan.SetCapacity:
		peer.SetCapacity(event.Capacity)
	case plan.Lie:
		r.lies[event.Peer] = event.Behaviour
	default:
		r.recorder.Problem("the simulator cannot %s a peer", event.Action)
	}
}
