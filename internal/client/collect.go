package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A collector reads keys of several arcs at one instant with proved reads alone, so it locks and stores nothing. It looks at all
// the arcs in rounds, each of which begins after the last has ended. Versions never repeat, so a key that is the same in two
// looks was so all the while between. An absent key has no version, and goes by its arc's mark, which counts deletions.
//
// It has an answer when two rounds agree, or when three do but for one look of the middle round, which is then the instant.
// If keys of two arcs keep changing, it runs as a transaction. models/collect.pml has the argument.

const (
	// A collector turns to locks after maxRounds at the latest. While two arcs change, rounds get one part in roundsShare of the timeout.
	roundsShare = 4
	maxRounds   = 8
	// No lull is worth waiting for once restlessArcs have changed in one round.
	restlessArcs = 4
	// Keys that were slow to lock are remembered for so many timeouts.
	contendedTimeouts = 2
	maxContendedKeys  = 4096
	// A result of over bulkyBytes is not fetched again unless its version changes.
	bulkyBytes = 4 << 10
)

type collector struct {
	*request
	round int
	looks []*look
	// now has what this round has seen for each op, and before what the last did.
	now, before []seen
	// lullEnds is nil while the keys seem to lie in one arc.
	lullEnds host.Timer
}

// seen is one op's result in one round.
type seen struct {
	// by is nil until then.
	by     *look
	result wire.OpResult
	// brief is whether the result lacks the key's contents.
	brief bool
	stamp stamp
	// steady counts the rounds in a row that have shown no change. changed is whether this one is sure of a change.
	steady  int
	changed bool
}

// stamp is the same in two looks only if a key has not changed between them. The zero stamp shows nothing.
type stamp struct {
	// history is the arc's, since a recovery may give a version out again.
	history       uint32
	version, mark uint64
	marked        bool
}

func (r *request) read() {
	c := &collector{request: r, round: 1}
	r.abandon = c.stop
	r.stopwatch.Attempt(r.client.host.Elapsed())
	r.passInserts()
	c.look(c.all())
}

func (c *collector) all() []int {
	indexes := make([]int, len(c.ops))
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

func (c *collector) positionOf(i int) ring.Position { return c.ops[i].Name.Position(c.client.keys.app) }

func (c *collector) isWhole(l *look) bool { return len(l.indexes) == len(c.ops) }

func (c *collector) look(indexes []int) {
	l := &look{of: c, indexes: indexes, ops: c.ops}
	if !c.isWhole(l) {
		l.ops, l.spared = c.opsFor(indexes), c.checksFor(indexes)
	}
	c.looks = append(c.looks, l)
	l.begin()
}

// opsFor asks for a mark only once a key has been absent, since such a query waits longer for intents.
func (c *collector) opsFor(indexes []int) (ops []wire.Op) {
	absent := false
	for _, i := range indexes {
		op, last := c.ops[i], &c.before[i]
		if last.result.Msgsize() > bulkyBytes {
			op.Amount = wire.WantVersion
		}
		ops, absent = append(ops, op), absent || last.by != nil && last.result.Kind == wire.KindAbsent
	}
	if absent {
		ops = append(ops, wire.Op{Kind: wire.OpGet, Name: wire.Name{Group: ops[0].Name.Group, Key: host.NewID(c.client.host)}, Amount: wire.WantMark})
	}
	return ops
}

// checksFor is for a read that cannot turn to locks, once its arc's mark has moved. The arc can tell whether that was for other keys.
func (c *collector) checksFor(indexes []int) (checks []wire.Check) {
	for _, i := range indexes {
		switch last := &c.before[i]; {
		case !c.lockless || last.by == nil || last.result.Kind != wire.KindAbsent:
		case !last.stamp.marked || !last.changed && last.by.spared == nil:
			return nil
		default:
			checks = append(checks, wire.Check{Kind: wire.CheckAbsentSince, Name: c.ops[i].Name, Version: last.stamp.mark})
		}
	}
	return checks
}

// lookWithin looks at those of some ops that lie in an arc, and gives the rest.
func (c *collector) lookWithin(arc ring.Arc, indexes []int) (rest []int) {
	var inside []int
	for _, i := range indexes {
		if arc.Contains(c.positionOf(i)) {
			inside = append(inside, i)
		} else {
			rest = append(rest, i)
		}
	}
	if inside != nil {
		c.look(inside)
	}
	return rest
}

// lookByArcs takes each position whose arc is not known by itself, so that all are looked up at once.
func (c *collector) lookByArcs(indexes []int) {
	for len(indexes) > 0 {
		at := c.positionOf(indexes[0])
		arc := ring.ArcAt(at, ring.MaxDepth)
		if cohort := c.client.courier.Directory().At(at); cohort != nil {
			arc = cohort.Arc.Arc
		}
		indexes = c.lookWithin(arc, indexes)
	}
}

// divide replaces a look whose keys do not all lie in its arc.
func (c *collector) divide(l *look, arc ring.Arc) {
	c.drop(l)
	if !c.lockless && c.client.contended.haveAllOf(c.ops, c.client.host.Elapsed()) {
		c.lock()
		return
	}
	if c.now == nil {
		c.lullEnds = c.client.host.After(max(c.spare(), 0), c.advance)
		c.now, c.before = make([]seen, len(c.ops)), make([]seen, len(c.ops))
	}
	c.lookByArcs(c.lookWithin(arc, l.indexes))
}

func (c *collector) drop(l *look) {
	l.stop()
	c.looks = slices.DeleteFunc(c.looks, func(other *look) bool { return other == l })
}

func (c *collector) stop() {
	for _, l := range c.looks {
		l.stop()
	}
	if c.lullEnds != nil {
		c.lullEnds.Stop()
	}
}

func (c *collector) take(l *look, cohort *lineage.Proved, found []wire.OpResult) {
	switch {
	case c.mustAwait(found):
		c.await(l, found[0].Pending)
	case c.isWhole(l):
		c.succeed(found, nil)
	case len(found) != len(l.ops):
		c.fail(Errorf(CodeInvalid, "arc %v gave %d results for %d ops", cohort.Arc.Arc, len(found), len(l.ops)))
	case slices.ContainsFunc(found, func(r wire.OpResult) bool { return r.TooLarge }):
		c.fail(errResultsTooLarge())
	default:
		c.drop(l)
		c.note(l, c.client.historyOf(cohort, l.position()), found)
		c.advance()
	}
}

func (c *collector) note(l *look, history uint32, found []wire.OpResult) {
	for j, i := range l.indexes {
		last := &c.before[i]
		s := seen{by: l, result: found[j], brief: l.ops[j].Amount == wire.WantVersion && c.ops[i].Amount != wire.WantVersion}
		if s.result.Kind != wire.KindAbsent {
			s.stamp = stamp{history: history, version: s.result.Version}
		} else if len(found) > len(l.indexes) {
			s.stamp = stamp{history: history, mark: found[len(l.indexes)].Item, marked: true}
		}
		spared := l.spared != nil && last.stamp.marked && last.stamp.history == history
		if spared || s.stamp != (stamp{}) && s.stamp == last.stamp {
			if s.steady = last.steady + 1; s.brief {
				s.result, s.brief = last.result, false
			}
		} else {
			s.changed = last.stamp != (stamp{}) || last.by != nil && s.result.Kind != wire.KindAbsent
		}
		c.now[i] = s
	}
}

func (c *collector) advance() {
	switch results := c.instant(); {
	case results != nil:
		c.succeed(results, nil)
	case c.hopeless():
		c.lock()
	case len(c.looks) > 0:
	default:
		c.round++
		c.now, c.before = make([]seen, len(c.ops)), c.now
		c.lookByArcs(c.all())
	}
}

// hopeless reports whether more rounds would only take time that locks will need.
func (c *collector) hopeless() bool {
	if c.lockless {
		return false
	}
	if len(c.looks) == 0 && (c.round == maxRounds || c.round >= 3 && c.left() < c.timeout/2) { // one busy arc needs three
		return true
	}
	now, before := changedArcs(c.now), changedArcs(c.before)
	if now >= restlessArcs || c.spare() > 0 {
		return now >= restlessArcs
	}
	// If two rounds have used up the time for a lull, a third would be as slow.
	return before >= 2 && now >= 1 || max(now, before) > 2 || now >= 2 && c.round == 2 || slices.ContainsFunc(c.looks, c.lagsBesideAChange)
}

// lagsBesideAChange reports whether a look is overdue, as one behind intents is, while another arc's keys change. It could take
// a second more to show that its own do.
func (c *collector) lagsBesideAChange(l *look) bool {
	if l.errand.Progress().Tries == 0 {
		return false
	}
	for i := range c.now {
		if (c.now[i].changed || c.before[i].changed) && !slices.Contains(l.indexes, i) {
			return true
		}
	}
	return false
}

// spare is what is left of the time that may go on waiting for a lull.
func (c *collector) spare() time.Duration { return c.left() - c.timeout + c.timeout/roundsShare }

func changedArcs(round []seen) int {
	looks := map[*look]bool{}
	for i := range round {
		if round[i].changed {
			looks[round[i].by] = true
		}
	}
	return len(looks)
}

// lock runs the gets as a transaction. If that is slow, its keys' next reads get all their time for locks.
func (c *collector) lock() {
	c.stop()
	client, began := c.client, c.client.host.Elapsed()
	c.commitThen(func(outcome commit.Outcome) {
		if now := client.host.Elapsed(); now-began > c.timeout/roundsShare && outcome.Txn.Attempt > 0 {
			client.contended.note(c.ops, now+contendedTimeouts*c.timeout)
		}
		c.committed(outcome)
	})
}

// contendedKeys has when each key stops counting as one that was slow to lock.
type contendedKeys map[wire.Name]time.Duration

func (k contendedKeys) note(ops []wire.Op, until time.Duration) {
	if len(k) >= maxContendedKeys {
		clear(k)
	}
	for i := range ops {
		k[ops[i].Name] = until
	}
}

func (k contendedKeys) haveAllOf(ops []wire.Op, now time.Duration) bool {
	return !slices.ContainsFunc(ops, func(op wire.Op) bool { return k[op.Name] <= now })
}

// instant is what all the keys held at one time, or nil if the looks so far do not show that.
func (c *collector) instant() []wire.OpResult {
	agreed := !slices.ContainsFunc(c.now, func(s seen) bool { return s.steady == 0 })
	results := make([]wire.OpResult, len(c.ops))
	var middle *look
	for i := range results {
		if agreed || c.now[i].steady >= 2 {
			results[i] = c.now[i].result
			continue
		}
		last := &c.before[i]
		if middle = cmp.Or(middle, last.by); last.by == nil || last.by != middle || last.brief {
			return nil
		}
		results[i] = last.result
	}
	return results
}

// timeOut blames the arc that has shown the least life.
func (c *collector) timeOut() {
	var silent []courier.Progress
	for _, l := range c.looks {
		silent = append(silent, l.errand.Progress())
	}
	p := commit.LeastAlive(silent)
	c.timedOut(p)
	c.fail(c.stuck(CodeUnavailable, p))
}
