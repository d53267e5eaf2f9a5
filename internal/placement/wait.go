package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// wait is the one rule for when a voter reports a change: once the arc is still, which means that
// nobody is within its grace and the goal has stood for Calm. It waits at most MaxWait for that,
// and not at all when a further voter retires, or puts the arc in danger by going. Nor does it wait
// past the window's last call, or for longer than that after a voter fell silent and the voters last changed.
//
// So after churn stops, one change may come early. The next comes at least Calm later, when all of
// the churn is known, and settles it, unless a seat still waits for a copy.
type wait struct {
	goal []wire.Member
	// stirred is when the goal or the voters last changed, and differs times there being a change to make.
	stirred time.Duration
	differs spell
	// seated is when the voters last changed, and leftOver are those that were unfit by then.
	seated   time.Duration
	leftOver []wire.Key
}

// noticeTime is enough to find that a member is silent. What is found so soon after a change may
// have happened before it.
const noticeTime = 8 * time.Second

// begin takes in a new epoch.
func (w *wait) begin(now time.Duration, newVoters bool) {
	w.differs = spell{}
	if newVoters {
		w.stirred, w.seated, w.leftOver = now, now, nil
	}
}

// over takes in the present view, and reports whether its change should be reported now.
func (w *wait) over(d *Damping, v view, differs bool, now time.Duration) bool {
	if !slices.Equal(v.goal, w.goal) {
		w.goal, w.stirred = v.goal, now
	}
	if w.seated > 0 && now-w.seated <= noticeTime {
		w.leftOver = v.unfit
	}
	w.leftOver = slices.DeleteFunc(slices.Clone(w.leftOver), func(id wire.Key) bool { return !slices.Contains(v.unfit, id) })
	overdue := w.differs.note(differs, now, d.MaxWait) || v.closing || v.vacantFor >= lastCall && (w.seated == 0 || now-w.seated >= lastCall)
	still := !v.inGrace && now-w.stirred >= d.Calm
	return differs && (still || overdue || v.urgent && len(v.unfit) > len(w.leftOver))
}
