package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// loss is a voter that has fallen silent or retired. If it stays away, it calls back one peer that shed the arc,
// even if a standby has taken its seat by then.
type loss struct {
	wire.Member
	since time.Duration
	// retired outlasts the peer's answers, and recalled means that one has come back for it.
	retired, recalled bool
}

func (a *arcState) noteLosses(members []member) {
	now := a.host.Elapsed()
	a.losses = slices.DeleteFunc(a.losses, func(l loss) bool {
		return !l.retired && !a.silent(a.watch(l.Member)) || a.cohort.Seat(l.ID) < 0 && now-l.since >= windowLasts
	})
	for _, m := range members {
		retired := m.marks&wire.MarkLeaving != 0
		if m.votes && (retired || m.absentAfter(0)) && !slices.ContainsFunc(a.losses, func(l loss) bool { return l.ID == m.ID }) {
			a.losses = append(a.losses, loss{Member: m.Member, since: now - m.silence, retired: retired})
		}
	}
}

// recallsOwed is how many peers that shed the arc are to come back for losses.
func (a *arcState) recallsOwed(h holders) (owed int) {
	for _, l := range a.losses {
		if !l.recalled && (l.retired || a.host.Elapsed()-l.since >= a.damping.Grace) {
			owed++
		}
	}
	return min(owed, Floor(a.settings())-len(h.live))
}

func (a *arcState) noteRecall() {
	if i := slices.IndexFunc(a.losses, func(l loss) bool { return !l.recalled }); i >= 0 {
		a.losses[i].recalled = true
	}
}
