package handoff

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// spareScanners are asked beyond the f+1 that must sign, so that a slow one costs nothing.
	spareScanners = 2
	// slowScanRate is the bytes a second below which a voter is taken to be stalling.
	slowScanRate = 10 << 20
	// arrivalTime is how long the cohort may stand still short of the height.
	arrivalTime = 2 * time.Second
)

// agreement is the search for more than f voters that sign one manifest.
type agreement struct {
	surveyEnds time.Duration
	// order is the seats, in the order that they are asked to scan.
	order    []int
	scanTime time.Duration
	// reached is the cohort's height, and advanced when it last rose on the way to the one picked.
	reached  uint64
	advanced time.Duration
	// short has, by seat, the manifests that came with vouches.
	short [][]byte
}

func (k *Copy) beginVouch(height uint64) {
	now := k.host.Elapsed()
	bytes := min(k.credible(func(s *wire.CopyStanding) uint64 { return s.Bytes }), 1<<40)
	k.attempt = attempt{phase: vouching, nonce: host.NewID(k.host), height: height, began: now}
	k.agreement = agreement{
		order: k.scanOrder(), scanTime: time.Second + timeFor(bytes, slowScanRate),
		reached: k.surveyHeight, advanced: now, short: make([][]byte, len(k.voters)),
	}
	for i := range k.voters {
		v := &k.voters[i]
		v.surveyed, v.standing = v.standing != nil, nil
	}
	k.addScanners(k.cohort.Faults() + 1 + spareScanners)
}

// scanOrder prefers voters that need no relay, and then the farthest seats, which spares
// the coordinator and lets receivers share scans.
func (k *Copy) scanOrder() (seats []int) {
	for seat := range slices.Backward(k.voters) {
		if k.voters[seat].ID != k.copier.self {
			seats = append(seats, seat)
		}
	}
	drawback := func(seat int) int {
		switch v := &k.voters[seat]; {
		case v.standing == nil || v.strikes > 0:
			return 2
		case v.relayed:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(drawback(a), drawback(b)) })
	return seats
}

// addScanners asks more voters until want of them are scanning and have not refused.
func (k *Copy) addScanners(want int) {
	want -= k.count(func(v *voter) bool { return v.scan && !v.says(wire.HoldingNever) })
	for _, seat := range k.order {
		if v := &k.voters[seat]; want > 0 && !v.scan && !v.says(wire.HoldingNever) {
			v.scan = true
			want--
			if k.asks > 0 {
				k.ask(seat)
			}
		}
	}
}

func (k *Copy) stepVouch() {
	now, faults := k.host.Elapsed(), k.cohort.Faults()
	_, agreeing, all := k.commonestVouch()
	if vouch, parts := k.furthestVouch(0); vouch != nil {
		if k.audit != nil {
			k.compare(vouch)
		} else {
			k.beginFetch(vouch, parts)
		}
		return
	}
	if reached := min(k.credible(heightOf), k.height); reached > k.reached {
		k.reached, k.advanced = reached, now
	}
	holding := k.count(func(v *voter) bool { return v.says(wire.HoldingNow) })
	possible := holding + k.count(func(v *voter) bool { return v.says(wire.HoldingSoon) || v.standing == nil && v.surveyed })
	waited, patience := now-k.advanced, time.Duration(min(k.failures, 30)+3)*k.scanTime
	switch {
	case possible <= faults, holding <= faults && waited > arrivalTime+time.Duration(min(k.failures, 8))*resendEvery, waited > patience:
		k.missedHeight()
	case waited > k.scanTime:
		k.addScanners(len(k.voters))
	default:
		k.addScanners(faults + 1 + spareScanners + all - agreeing)
	}
}

// commonestVouch also says how many voters gave it, and how many gave any.
func (k *Copy) commonestVouch() (best *wire.Vouch, agreeing, all int) {
	counts := map[wire.Hash]int{}
	for i := range k.voters {
		standing := k.voters[i].standing
		if standing == nil || standing.Vouch == nil {
			continue
		}
		all++
		id := wire.Sum("vouch", standing.Vouch)
		if counts[id]++; counts[id] > agreeing {
			best, agreeing = standing.Vouch, counts[id]
		}
	}
	return best, agreeing, all
}

func (k *Copy) offerManifest(seat int, vouch *wire.Vouch, manifest []byte) {
	if k.phase == vouching && vouch != nil && len(manifest) <= shortManifestBytes && sha256.Sum256(manifest) == vouch.Manifest {
		k.short[seat] = manifest
	}
}
