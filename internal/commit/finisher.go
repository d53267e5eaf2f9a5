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
	// grace is how long an intent is left to its client. Finishing one early is safe, but wasteful.
	grace    = slowAfter
	maxGrace = 5 * time.Second
	// usualLife is how long the clients' past slowness counts.
	usualLife = 5 * time.Second
	// lookEvery spaces out the scans for intents.
	lookEvery = 250 * time.Millisecond
	// jobTime ends a job's turn, if its arcs do not answer.
	jobTime  = host.RequestTimeout
	maxJobs  = 512
	maxYoung = 1 << 16
	// The other voters step in after backupGrace, and backupGap apart, since a coordinator may lie.
	backupGrace = 20 * time.Second
	backupGap   = jobTime
)

// Finisher drives an arc's old intents to their end, and gets its old votes forgotten. It cannot
// sign, so it only ever completes or aborts the attempt that placed the intent.
type Finisher struct {
	host  host.Host
	post  post
	state kv.Reader
	arc   ring.Arc
	// delay is how long it leaves an intent to the coordinator, or 0 if it is the coordinator's.
	delay time.Duration

	// young has when each intent that is still in its grace was seen, and byAge their order.
	young map[wire.Hash]time.Duration
	byAge []sighting
	// usual is how long clients have lately taken to resolve their intents, as of measured.
	usual, measured time.Duration
	// overdue is whether the state may hold an intent that is neither young nor a job's.
	overdue bool
	// restUntil is when a backup may next begin jobs.
	restUntil time.Duration
	cursor    []byte
	jobs      []*job
	alarm     *host.Alarm

	forgetter forgetter
	reaper    reaper
	tidying   errand
	tidyAlarm *host.Alarm
	// tidyUntil is when keepTicking ends.
	tidyUntil time.Duration
	// swept is whether the last chore found many lapsed ids, and so may have left more.
	swept bool
	// begun is whether it has seen a block with entries, after which a small arc has no rebuild left.
	begun bool
}

type sighting struct {
	body wire.Hash
	due  time.Duration
}

// NewFinisher starts a finisher. state always shows the arc's last committed block.
func NewFinisher(h host.Host, c *courier.Courier, state kv.Reader, arc ring.Arc) *Finisher {
	return newFinisher(h, courierPost{c}, state, arc, 0)
}

// NewBackupFinisher starts one for a voter that does not coordinate, which does only what is long overdue.
func NewBackupFinisher(h host.Host, c *courier.Courier, state kv.Reader, arc ring.Arc, seat int) *Finisher {
	return newFinisher(h, courierPost{c}, state, arc, 1+seat)
}

// Leads reports whether it is a coordinator's.
func (f *Finisher) Leads() bool { return f.delay == 0 }

func newFinisher(h host.Host, p post, state kv.Reader, arc ring.Arc, rank int) *Finisher {
	f := &Finisher{host: h, post: p, state: state, arc: arc, young: map[wire.Hash]time.Duration{}}
	var leeway time.Duration
	if rank > 0 {
		f.delay, leeway = backupGrace+time.Duration(rank-1)*backupGap, 2*forgetting+time.Duration(rank)*passEvery
	}
	f.alarm, f.tidyAlarm = host.NewAlarm(h, f.look), host.NewAlarm(h, f.Tidy)
	made := false
	defer func() {
		for _, alarm := range []*host.Alarm{f.alarm, f.forgetter.alarm} {
			if !made && alarm != nil { // the arc's records have faulted, and nobody else could stop it
				alarm.Close()
			}
		}
	}()
	if txn.Intents(state, arc, nil, func(wire.Hash, func() wire.Signed) bool { return false }) != nil {
		f.lookAgain(max(grace/2, f.delay)) // these were placed under another coordinator, some time ago
	}
	f.forgetter.start(h, p, state, arc, leeway, f.keepTicking)
	f.reaper.start(f)
	if f.Leads() {
		f.tidyAlarm.Within(readsLapse) // the last coordinator may have left ids to lapse
	}
	made = true
	return f
}

// Committed takes each committed block's results.
func (f *Finisher) Committed(results []wire.Result) {
	if f.Leads() && len(results) > 0 {
		if f.tidyAlarm.Within(readsLapse); !f.begun && txn.BuildsIndex(f.state, f.arc) {
			f.tidyAlarm.Within(0)
		}
		f.begun = true
	}
	now := f.host.Elapsed()
	for i := range results {
		result := &results[i]
		body := result.Ticket.Body
		if f.Leads() && txn.SweptMany(result) {
			f.swept = true
			f.tidyAlarm.Within(lookEvery)
		}
		if f.reaper.expect(txn.SoonestExpiry(result)); txn.ServesRequest(result) {
			f.reaper.busyUntil = now + grace
		}
		if result.Verdict == wire.VerdictFull || result.Verdict.Yes() && txn.HoldValues(result.Ops) {
			f.keepTicking()
		}
		if result.Shared || txn.HoldValues(result.Ops) {
			f.forgetter.expect()
		}
		if result.Ticket.Step == wire.StepResolve && result.Verdict == wire.VerdictDone || txn.TakenBack(result) {
			if seen, ok := f.young[body]; ok {
				f.measure(now-seen, now)
				delete(f.young, body)
			} else if i := slices.IndexFunc(f.jobs, func(j *job) bool { return j.body == body }); i >= 0 && f.jobs[i].resolution == nil {
				f.jobs[i].end()
			}
		} else if txn.HoldsIntent(result) {
			f.notice(body, now)
		}
	}
}

// measure gives a rare sample more weight, or a quiet arc would remember its last burst for minutes.
func (f *Finisher) measure(took, now time.Duration) {
	weight := min(max(float64(now-f.measured)/float64(usualLife), 1.0/32), 1)
	f.usual, f.measured = f.usual+time.Duration(weight*float64(took-f.usual)), now
}

// wait is longer in a slow ring, where finishing what clients are about to finish would only slow it more.
func (f *Finisher) wait() time.Duration {
	if !f.Leads() {
		return f.delay
	}
	if f.host.Elapsed()-f.measured > usualLife {
		return grace
	}
	return min(max(grace, 3*f.usual), maxGrace)
}

func (f *Finisher) notice(body wire.Hash, now time.Duration) {
	if _, known := f.young[body]; known {
		return
	}
	if len(f.byAge) == maxYoung {
		f.lookAgain(max(grace, f.delay))
		return
	}
	wait := f.wait()
	f.young[body] = now
	f.byAge = append(f.byAge, sighting{body, now + wait})
	f.alarm.Within(wait)
}

// Stop ends all that the finisher has under way.
func (f *Finisher) Stop() {
	f.alarm.Close()
	f.tidyAlarm.Close()
	for _, j := range f.jobs {
		j.stop()
	}
	f.jobs = nil
	f.forgetter.stop()
	f.reaper.stop()
	if f.tidying != nil {
		f.tidying.Cancel()
	}
}

func (f *Finisher) lookAgain(wait time.Duration) {
	f.overdue = true
	f.alarm.Within(wait)
}

// look reads the store only if some intent has outlived its grace, which is rare.
func (f *Finisher) look() {
	now := f.host.Elapsed()
	for ; len(f.byAge) > 0 && (f.byAge[0].due <= now || len(f.young) == 0); f.byAge = f.byAge[1:] {
		if _, unresolved := f.young[f.byAge[0].body]; unresolved {
			delete(f.young, f.byAge[0].body)
			f.overdue = true
		}
	}
	if len(f.byAge) > 0 {
		f.alarm.Within(max(f.byAge[0].due-now, lookEvery))
	}
	if !f.overdue {
		return
	}
	if now < f.restUntil {
		f.alarm.Within(f.restUntil - now)
		return
	}
	f.restUntil = now + f.delay
	partial := f.cursor != nil
	f.overdue = false
	f.cursor = txn.Intents(f.state, f.arc, f.cursor, func(body wire.Hash, request func() wire.Signed) bool {
		if len(f.jobs) == maxJobs {
			return false
		}
		if _, young := f.young[body]; !young && !slices.ContainsFunc(f.jobs, func(j *job) bool { return j.body == body }) {
			f.finish(body, request())
		}
		return true
	})
	if partial || f.cursor != nil {
		f.lookAgain(max(lookEvery, f.delay))
	}
}
