package blocksync

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxProbeGap = 2 * time.Second
	// maxOutsiders bounds the peers outside the cohort that a restart waits for.
	maxOutsiders = 16
	// stragglerWait is how long a voter that a super-majority has answered waits for the other members, and the
	// outsiders, that may be up. Any one of them may be the last with the newest blocks, if many disks are old at once.
	stragglerWait = 5 * time.Second
)

// Restart probes the members after a start, until package safety lets the holder sign again.
type Restart struct {
	*roster.Roster
	fetcher *Fetcher
	// onTermEnd takes news of a later term, and done follows the end of the restart.
	onTermEnd func(from wire.Key, end *wire.TermEnd)
	done      func()

	// Outsiders, if set, names peers outside the cohort that would know of a later one. Every member's disk may be from before it.
	Outsiders func() []wire.Hint
	// asked has those, and the peers that they have named. unheard are the ones that have yet to answer.
	asked, unheard []wire.Hint

	// WithProcess is set if the restart began as its peer started, and not as that entered a cohort.
	WithProcess bool
	// fellows has a bit for each other voter that has probed this one.
	fellows uint64
	// probed has the nonce of each member's last probe.
	probed map[wire.Key]wire.ID

	alarm *host.Alarm
	tries int
	// deadline is set once a super-majority has answered, and enough once the rest have had their chance.
	deadline time.Duration
	enough   bool
}

// NewRestart makes one that answers others' probes, and sends none before Resume.
func NewRestart(fetcher *Fetcher, onTermEnd func(wire.Key, *wire.TermEnd), done func()) *Restart {
	r := &Restart{Roster: fetcher.Roster, fetcher: fetcher, onTermEnd: onTermEnd, done: done, probed: map[wire.Key]wire.ID{}}
	r.alarm = host.NewAlarm(r.Host, r.probe)
	return r
}

// Resume probes at once, unless the restart is over.
func (r *Restart) Resume() { r.alarm.Within(0) }

// Close stops the probes.
func (r *Restart) Close() { r.alarm.Close() }

func (r *Restart) answered() int { return bits.OnesCount64(r.Voter.Heard()) }

func (r *Restart) silent(member wire.Member) bool {
	return member.ID != r.Self && !r.Voter.HeardFrom(member.ID)
}

// afterOutage reports whether more than f voters are starting together. A member that seems down may then be about to start too.
// Only the last f to start can miss this, and they cannot serve alone.
func (r *Restart) afterOutage() bool {
	return r.fellows != 0 && 1+bits.OnesCount64(r.fellows) > r.Cohort.Faults()
}

func (r *Restart) awaitsPeer() bool {
	return slices.ContainsFunc(r.Cohort.Members(), func(m wire.Member) bool { return r.silent(m) && (!r.Down(m.ID) || r.afterOutage()) }) ||
		slices.ContainsFunc(r.unheard, func(h wire.Hint) bool { return !r.Down(h.ID) })
}

// OnLocated notes that a peer has said who holds the arc, and that the directory has its word. That word may be
// minutes old, so the nearer peers that it names are asked too.
func (r *Restart) OnLocated(from wire.Key, nearer []wire.Hint) {
	if i := slices.IndexFunc(r.unheard, func(h wire.Hint) bool { return h.ID == from }); i >= 0 && !r.enough {
		r.unheard = slices.Delete(r.unheard, i, i+1)
		r.locate(r.await(nearer))
		r.PeerChanged()
	}
}

// await adds some outsiders to those that the restart waits for, and returns the ones that are new.
func (r *Restart) await(peers []wire.Hint) (added []wire.Hint) {
	for _, peer := range peers {
		known := slices.ContainsFunc(r.asked, func(h wire.Hint) bool { return h.ID == peer.ID })
		if !known && len(r.asked) < maxOutsiders && peer.Addr != "" && !r.Cohort.Has(peer.ID) {
			r.asked, r.unheard, added = append(r.asked, peer), append(r.unheard, peer), append(added, peer)
		}
	}
	return added
}

func (r *Restart) locate(peers []wire.Hint) {
	for _, peer := range peers {
		r.Host.Send(host.Addr{ID: peer.ID, Dial: peer.Addr}, &wire.Locate{Position: r.Cohort.Arc.Start, Serial: r.Trust.Charter().Serial, Known: r.Cohort.ID})
	}
}

// noteQuorum starts the wait for the other members. A holder without a seat signs nothing, so its wait is short.
func (r *Restart) noteQuorum() {
	if r.deadline != 0 || r.answered() < r.Cohort.Quorum() {
		return
	}
	wait := stragglerWait
	if r.Seat < 0 {
		wait = 20*time.Millisecond + r.QuorumRTT()/2
	}
	r.deadline = r.Host.Elapsed() + wait
	r.alarm.Within(wait)
}

// PeerChanged ends the wait for a member that has been found to be down.
func (r *Restart) PeerChanged() {
	if r.deadline != 0 && !r.enough && !r.awaitsPeer() {
		r.Resume()
	}
}

func (r *Restart) probe() {
	if r.tries == 0 && r.Seat >= 0 && r.Outsiders != nil && !r.Voter.Recovered() {
		r.await(r.Outsiders())
	}
	r.noteQuorum()
	if r.deadline != 0 && (r.Host.Elapsed() >= r.deadline || !r.awaitsPeer()) {
		r.enough = true
		r.Finish()
	}
	// More answers are needed after enough if one of those named a block that never came.
	if r.Voter.Recovered() || r.enough && r.fetcher.ExpectsBlock() {
		return
	}
	probe := new(r.Voter.Probe())
	r.Broadcast(probe, r.Voter.Heard())
	for _, standby := range r.Cohort.Standbys {
		if r.Cohort.Seat(r.Self) >= 0 && r.silent(standby) {
			r.Send(standby.ID, probe)
		}
	}
	if !r.enough {
		r.locate(r.unheard)
	}
	if r.tries > 0 {
		r.fetcher.CatchUp() // the epoch may be long over
	}
	r.alarm.Within(min(r.fetcher.Terms.Timeout()/4<<min(r.tries, 4), maxProbeGap))
	if r.deadline != 0 && !r.enough {
		r.alarm.Within(r.deadline - r.Host.Elapsed())
	}
	r.tries++
}

// OnProbe tells a holder that has started where this member stands.
func (r *Restart) OnProbe(from wire.Key, probe *wire.Probe) {
	if !r.Cohort.Has(r.Self) {
		return
	}
	if seat := r.Cohort.Seat(from); r.WithProcess && r.Seat >= 0 && seat >= 0 && from == probe.Asker {
		r.fellows |= 1 << seat
	}
	if standing := r.Voter.Answer(*probe); standing != nil {
		r.Voter.OnceStored(func() { r.Send(from, standing) })
	} else {
		r.Send(from, r.Voter.Sighting(*probe, r.fetcher.Log.LastCommit()))
	}
	// The asker has just started, so this peer's own probe may have found it down.
	// Holders that have heard each other, and wait together, must not keep each other probing.
	repeated := r.probed[from] == probe.Nonce && !r.silent(wire.Member{ID: from})
	if !r.enough && r.Cohort.Has(from) {
		r.probed[from] = probe.Nonce
	}
	if !r.enough && !repeated && from == probe.Asker && r.tries > 1 {
		r.alarm.Within(r.fetcher.Terms.Timeout() / 8)
	}
}

// OnStanding counts an answer.
func (r *Restart) OnStanding(from wire.Key, standing *wire.Standing) {
	if r.fetcher.needsRelay(from) && r.Cohort.Seat(from) >= 0 {
		from = r.fetcher.nextSource() // blocks come through a relay only if this one lacks them
	}
	if r.Voter.Recovered() {
		r.fetcher.OnChain(from, &wire.Chain{Cohort: r.Cohort.ID, High: standing.High}) // late, but it may still be news
		return
	}
	highest, err := r.Voter.Hear(standing)
	if err != nil {
		return
	}
	if highest.Record() != nil {
		r.fetcher.Absorb(from, highest)
	}
	if end := standing.End; !r.Closed && end != nil {
		r.onTermEnd(from, end)
	}
	r.noteQuorum()
	if r.enough {
		r.Finish()
	} else {
		r.PeerChanged()
	}
}

// Finish ends the restart if it can. It waits for the highest block reported while it may yet come, since more than f
// disks may be old at once. For the same reason, a voter signs nothing in an epoch that it knows to be over.
func (r *Restart) Finish() {
	awaited := r.Voter.Reported().After(r.Voter.HighRound()) && r.fetcher.Behind()
	if r.Closed || r.Voter.Recovered() || !r.enough || awaited || r.superseded() || !r.Voter.Recover() {
		return
	}
	if r.Voter.Promised() > r.Voter.HighRound().Term { // its timeout has had to wait
		coordinator := r.fetcher.Terms.Coordinator()
		r.Voter.TimeOut(func(timeout *wire.Timeout) { r.Send(coordinator, timeout) })
	}
	r.done()
}

func (r *Restart) superseded() bool {
	newest := r.Directory.At(r.Cohort.Arc.Start)
	return r.Seat >= 0 && newest != nil && newest.Outranks(r.Cohort.Cohort)
}
