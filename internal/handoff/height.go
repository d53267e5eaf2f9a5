package handoff

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	minLead = 2
	maxLead = 2048
)

// chooser picks heights, and learns from the attempts that fail.
type chooser struct {
	// lead is how many blocks may commit before an ask arrives.
	lead uint64
	// moving means that the voters had passed the last height tried.
	moving bool
	// widened means that a height has been given up for the sake of more holders.
	widened bool
	turn    int
	// surveyHeight is where the cohort stood when the height was picked.
	surveyHeight uint64
}

// stepSurvey waits for more than f answers, and then a little for the rest: the first may be liars'.
func (k *Copy) stepSurvey() {
	now, c := k.host.Elapsed(), k.copier
	if !k.answered() && k.reserve.answered() && now-k.began >= arrivalTime {
		k.turnToReserve()
	}
	if k.reviewInheritance(); !k.answered() {
		return
	}
	if k.surveyEnds == 0 {
		k.surveyEnds = now + min(now-k.began, time.Second) + time.Duration(min(k.failures, 12))*100*time.Millisecond
	}
	awaited := k.count(func(v *voter) bool { return v.standing == nil && v.ID != c.self && !c.config.Peers.Down(v.ID) })
	if awaited > 0 && now < k.surveyEnds {
		k.alarm.Within(k.surveyEnds - now)
		return
	}
	k.surveyHeight = k.credible(heightOf)
	k.beginVouch(k.pickHeight())
}

func heightOf(s *wire.CopyStanding) uint64 { return s.Height }

// credible is the highest figure that more than f voters reach, so that liars cannot raise it.
func (k *Copy) credible(figure func(*wire.CopyStanding) uint64) uint64 {
	var figures []uint64
	for i := range k.voters {
		if standing := k.voters[i].standing; standing != nil {
			figures = append(figures, figure(standing))
		}
	}
	if len(figures) <= k.cohort.Faults() {
		return 0
	}
	slices.Sort(figures)
	return figures[len(figures)-1-k.cohort.Faults()]
}

// pickHeight tries in turn each height that more than f voters offer, which needs no new block,
// and then one ahead. Taking turns keeps liars from holding it to a height that never works.
func (k *Copy) pickHeight() uint64 {
	if k.inherits() {
		return k.cohort.Start.Height
	}
	floor := k.floor()
	offered := slices.DeleteFunc(k.offeredHeights(), func(height uint64) bool { return height < floor })
	choice := len(offered)
	if !k.moving {
		choice = k.turn % (len(offered) + 1)
		k.turn++
	}
	if choice < len(offered) {
		return offered[choice]
	}
	// Rounding makes receivers that start together pick the same height.
	lead := max(k.lead, minLead)
	grain := uint64(1) << (bits.Len64(lead) - 1)
	return (max(k.surveyHeight, floor) + lead + grain - 1) / grain * grain
}

// offeredHeights is highest first.
func (k *Copy) offeredHeights() (heights []uint64) {
	for i := range k.voters {
		standing := k.voters[i].standing
		if standing == nil {
			continue
		}
		for _, height := range append([]uint64{standing.Height}, standing.Shared...) {
			if !slices.Contains(heights, height) && k.count(func(v *voter) bool { return v.offers(height) }) > k.cohort.Faults() {
				heights = append(heights, height)
			}
		}
	}
	slices.Sort(heights)
	slices.Reverse(heights)
	return heights
}

func (v *voter) offers(height uint64) bool {
	return v.standing != nil && (v.standing.Height == height || slices.Contains(v.standing.Shared, height))
}

// missedHeight gives up an attempt that got no manifest.
func (k *Copy) missedHeight() {
	reached := k.credible(heightOf)
	if k.moving = reached > k.height && reached > k.surveyHeight; k.moving {
		k.lead = min(2*max(k.lead, reached-k.surveyHeight), maxLead)
	} else if k.height > k.surveyHeight {
		k.lead /= 2
	}
	k.retry()
}
