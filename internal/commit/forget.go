package commit

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A pass over the arc's memos reads readSteps of them every readEvery.
	readSteps = 2048
	readEvery = 50 * time.Millisecond
	// passEvery is the least time between passes.
	passEvery = tickEvery
	// choreArcs bounds the horizons that one chore carries, but for those of its first vote.
	choreArcs = 64
	choreTime = jobTime
)

// forgetter gets an arc's expired yeses to shared transactions dropped. It fetches the other arcs'
// horizons, which prove that they have resolved everything so old, and hands them to its own arc.
type forgetter struct {
	host  host.Host
	post  post
	state kv.Reader
	arc   ring.Arc
	alarm *host.Alarm
	// sawValues is called for each vote that holds values, which must go on time.
	sawValues func()
	// leeway is how long an expired vote is left to the coordinator.
	leeway time.Duration

	// cursor is where the pass goes on, and next the earliest expiry that it has seen, or 0.
	cursor  []byte
	next    wire.Time
	expired []txn.SharedVote
	// expecting is whether a vote has come that the pass may have missed.
	expecting bool
	// The chore under way has one of these, and a time limit.
	horizons *survey
	delivery errand
	timer    host.Timer
}

func (f *forgetter) start(h host.Host, p post, state kv.Reader, arc ring.Arc, leeway time.Duration, sawValues func()) {
	*f = forgetter{host: h, post: p, state: state, arc: arc, leeway: leeway, sawValues: sawValues, alarm: host.NewAlarm(h, f.work)}
	if votes, more := txn.SharedVotes(state, arc, nil, txn.MaxBatch); len(votes) > 0 || more != nil {
		f.alarm.Within(passEvery + leeway)
	}
}

// expect notes a vote that will need forgetting.
func (f *forgetter) expect() {
	if !f.expecting {
		f.expecting = true
		f.alarm.Within(txn.Memory + txn.MaxLife + passEvery + f.leeway)
	}
}

func (f *forgetter) stop() {
	f.alarm.Close()
	f.endChore()
}

func (f *forgetter) work() {
	if f.timer != nil {
		return // the chore's end resumes the pass
	}
	now := wire.TimeOf(f.host.Now())
	if len(f.expired) == 0 {
		f.expecting = f.expecting && f.cursor != nil
		var votes []txn.SharedVote
		votes, f.cursor = txn.SharedVotes(f.state, f.arc, f.cursor, readSteps)
		for _, vote := range votes {
			if vote.Values {
				f.sawValues()
			}
			if due, far := txn.ErasureDue(vote.Expires, vote.Noticed, now); far && vote.Values {
				vote.Expires = max(due, 1) // its values go sooner
			}
			vote.Expires = vote.Expires.Add(f.leeway)
			if f.next == 0 || vote.Expires < f.next {
				f.next = vote.Expires
			}
			if vote.Expires < now {
				f.expired = append(f.expired, vote)
			}
		}
	}
	if len(f.expired) > 0 {
		f.beginChore()
	} else {
		f.carryOn()
	}
}

func (f *forgetter) carryOn() {
	switch {
	case len(f.expired) > 0:
		f.alarm.Within(0)
	case f.cursor != nil:
		f.alarm.Within(readEvery)
	case f.next != 0:
		wait := min(f.next-wire.TimeOf(f.host.Now()), wire.Time(txn.Memory.Milliseconds()))
		f.alarm.Within(max(0, time.Duration(wait)*time.Millisecond) + passEvery)
		f.next = 0
	case f.expecting:
		f.alarm.Within(txn.Memory)
	}
}

func (f *forgetter) beginChore() {
	chore := wire.Txn{ID: host.NewID(f.host)}
	var others []ring.Position
	arcs := map[ring.Arc]bool{}
	for ; len(f.expired) > 0 && len(chore.Ops) < txn.MaxOps && len(arcs) < choreArcs; f.expired = f.expired[1:] {
		chore.Ops = append(chore.Ops, f.expired[0].Forget)
		for _, p := range f.expired[0].Others {
			arc := ring.ArcAt(p, ring.MaxDepth)
			if cohort := f.post.cohortAt(p); cohort != nil {
				arc = cohort.Arc.Arc
			}
			arcs[arc], others = true, append(others, p)
		}
	}
	slices.Sort(others)
	f.horizons = &survey{entry: txn.Unsigned(wire.StepHorizon, wire.Txn{ID: chore.ID})}
	f.horizons.done = func() { f.deliver(chore) }
	// The votes of arcs that answer are forgotten even while others are out.
	f.timer = f.host.After(choreTime, f.horizons.done)
	f.horizons.start(f.host, f.post, f.horizons, slices.Compact(others))
}

func (f *forgetter) deliver(chore wire.Txn) {
	evidence := evidenceOf(f.horizons.answers)
	f.endChore()
	end := func() {
		f.endChore()
		f.carryOn()
	}
	f.timer = f.host.After(choreTime, end)
	f.delivery = f.post.submit(f.arc.Start, txn.Unsigned(wire.StepForget, chore, evidence...), false, func(courier.Delivery) { end() })
}

func (f *forgetter) endChore() {
	if f.horizons != nil {
		f.horizons.stop()
	}
	if f.delivery != nil {
		f.delivery.Cancel()
	}
	if f.timer != nil {
		f.timer.Stop()
	}
	f.horizons, f.delivery, f.timer = nil, nil, nil
}
