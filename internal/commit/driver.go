package commit

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxTimeout keeps all of a run's attempts well inside the time for which its id is remembered.
const maxTimeout = txn.Memory / 2

// A busy driver waits a moment for more runs to share a signature, since every voter checks each
// one and that costs as much as running several transactions.
const (
	busyRuns     = 8
	lingerPerRun = 40 * time.Microsecond
	maxLinger    = 5 * time.Millisecond
)

// spanningBatch bounds a batch with transactions that may span arcs. Each of those travels and is
// stored alone, with the hashes of its whole batch.
const spanningBatch = 16

// Driver runs one app's transactions.
type Driver struct {
	host   host.Host
	post   post
	trust  *identity.Trust
	signer identity.Signer
	grant  *wire.Grant

	// unsigned runs get their next attempt at the end of the instant, under shared signatures.
	unsigned []*run
	flush    *host.Alarm
	running  int
	// resolving counts the resolutions under way, and resolved waits for there to be none.
	resolving int
	resolved  []func()
	clock     ringClock
	schedule  schedule
}

// NewDriver makes a driver that signs as the holder of grant.
func NewDriver(h host.Host, c *courier.Courier, t *identity.Trust, signer identity.Signer, grant *wire.Grant) *Driver {
	return newDriver(h, courierPost{c}, t, signer, grant)
}

func newDriver(h host.Host, p post, t *identity.Trust, signer identity.Signer, grant *wire.Grant) *Driver {
	d := &Driver{host: h, post: p, trust: t, signer: signer, grant: grant, clock: ringClock{host: h}, schedule: newSchedule(h)}
	d.flush = host.NewAlarm(h, d.sign)
	return d
}

// Run makes attempts at a transaction until it has an outcome or the timeout passes, and then
// calls done, as a later event. cancel abandons it, as if the client had died.
func (d *Driver) Run(id wire.ID, checks []wire.Check, ops []wire.Op, timeout time.Duration, done func(Outcome)) (cancel func()) {
	r := &run{
		Driver: d, done: done, ends: d.host.Elapsed() + min(timeout, maxTimeout),
		txn: wire.Txn{App: d.grant.Card.App, ID: id, Checks: checks, Ops: ops},
	}
	d.running++
	r.begin()
	return r.cancel
}

// AfterResolving calls done once no attempt that has ended is still being resolved. A client that
// leaves sooner keeps those keys locked until their arcs' finishers step in.
func (d *Driver) AfterResolving(done func()) {
	if d.resolving == 0 {
		done()
	} else {
		d.resolved = append(d.resolved, done)
	}
}

func (d *Driver) resolutionEnded() {
	if d.resolving--; d.resolving == 0 {
		for _, done := range d.resolved {
			done()
		}
		d.resolved = nil
	}
}

// NoteRead says that a position is being read, which intents there would hold up.
func (d *Driver) NoteRead(at ring.Position) { d.schedule.read(at) }

func (d *Driver) observe(result *courier.Delivery) {
	d.clock.reached(timeOf(result))
	d.schedule.observe(resultOf(result))
}

func (d *Driver) queue(r *run) {
	d.unsigned = append(d.unsigned, r)
	if d.running < busyRuns || len(d.unsigned) >= txn.MaxBatch {
		d.flush.Within(0)
	} else {
		d.flush.Within(min(time.Duration(d.running)*lingerPerRun, maxLinger))
	}
}

func (d *Driver) sign() {
	var runs []*run
	queued := d.unsigned
	d.unsigned = nil
	// One reading of the clock is both checked and signed, since it may step at any moment.
	now := d.clock.now()
	for _, r := range queued {
		switch {
		case r.done == nil:
		case r.mayBeDated(now):
			runs = append(runs, r)
		default:
			r.prepare()
		}
	}
	if err := d.trust.CheckGrant(d.grant, now); err != nil {
		for _, r := range runs {
			if r.done != nil {
				r.turnAway(Denied, err.Error())
			}
		}
		return
	}
	for len(runs) > 0 {
		batch := runs[:min(len(runs), txn.MaxBatch)]
		if slices.ContainsFunc(batch, func(r *run) bool { return len(r.positions) > 1 }) {
			batch = batch[:min(len(batch), spanningBatch)]
		}
		runs = runs[len(batch):]
		txns := make([]wire.Txn, len(batch))
		for i, r := range batch {
			txns[i] = r.nextAttempt(now)
		}
		signed := txn.Sign(d.trust, d.signer, d.grant, txns...)
		for i, r := range batch {
			signed.Txns = txns[i : i+1 : i+1]
			r.ask(signed)
		}
	}
}
