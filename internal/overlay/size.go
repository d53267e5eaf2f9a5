package overlay

import (
	"iter"
	"math"
	"slices"
	"time"
)

const (
	measureEvery = 4 * time.Second
	// sampledPerSide stays short of the edge, where a departure leaves a hole until the next comparison.
	sampledPerSide = neighboursPerSide - 4
	minSamples     = 10
	resampleFor    = 4 * measureEvery
	resampleChange = 0.1
	maxPeers       = 1e9

	// A reading below this share of the baseline is a sudden drop, and is ignored until it lasts.
	suddenDrop      = 0.88
	dropLasts       = 75 * time.Minute
	baselineFallsBy = 0.1 // an hour, so that a slow decline is not mistaken for a sudden one
)

// Estimate is how many live peers the ring has.
type Estimate struct {
	Peers float64
	// Confidence is roughly the chance that Peers is within 10%. It is low for a figure that
	// was read from disk, or that the present readings contradict.
	Confidence float64
	// Known is false until a peer that has just joined has seen enough of the ring.
	Known bool
}

const doubtful, convincing = 0.25, 0.75

// sizer turns readings into the published estimate.
type sizer struct {
	*loop
	table    *table
	searcher *searcher
	upkeep   *upkeep

	// witnessedLoss is whether this peer has seen a tenth of its neighbours go, and so needs no
	// reports, which lag behind a healing.
	witnessedLoss bool
	estimate      Estimate
	baseline      float64
	lowFor        time.Duration
	measured      time.Duration
	steadyAt      float64 // the local sample when it last changed much
	resampleUntil time.Duration
	restored      bool
}

func (s *sizer) measure(now time.Duration) {
	since := now - s.measured
	if since < measureEvery {
		return
	}
	s.measured = now
	s.table.self.sample, s.table.self.lostPercent = float32(s.localSize()), uint8(100*s.lossSeen())
	s.witnessedLoss = s.witnessedLoss || s.table.self.lostPercent >= wideLossPercent
	if s.lostTogether() >= upheavalLosses {
		s.upkeep.upheavalUntil = now + upheavalLasts
	}
	s.renewReports(now)
	peers, confidence := s.reading()
	if peers > 0 {
		s.update(peers, confidence, min(since, 2*measureEvery))
	} else if s.estimate.Confidence > doubtful {
		s.holdBaseline() // the last reading may have caught the first peers of a cut going
	}
	s.resample(now, confidence <= doubtful)
}

// resample asks for fresh samples. They come with every ping, about once a minute, which is too
// slow only if some are lacking or the neighbourhood shows that the ring is changing fast.
func (s *sizer) resample(now time.Duration, lacking bool) {
	local := float64(s.table.self.sample)
	if local > 0 && math.Abs(local-s.steadyAt) > resampleChange*local {
		if s.steadyAt > 0 || !s.restored { // a first sample is a change only to a newcomer
			s.resampleUntil = now + resampleFor
		}
		s.steadyAt = local
	}
	changing := now < s.resampleUntil && !s.table.span.whole() && !s.upkeep.rationed() // a sudden drop is ignored anyway
	if !changing && !lacking {
		return
	}
	for e := range s.samplers((*entry).livePublic) {
		if (changing || !e.sampled()) && now-e.heard > minRetry {
			s.upkeep.greet(e)
		}
	}
}

// localSize judges the ring from the neighbours alone. It is 0 while they are still being found.
func (s *sizer) localSize() float64 {
	if !s.searcher.neighbours.settled || s.table.isolated {
		return 0
	}
	// Newcomers who have found only each other are not a ring. Knowledge starts with the founders.
	if !s.estimate.Known && !slices.ContainsFunc(s.table.all, (*entry).sampled) {
		return 0
	}
	if s.table.span.whole() {
		return float64(s.table.live + 1)
	}
	var share float64
	for _, side := range sides {
		live := 0
		for e := range s.table.outward(side) {
			if e.state != up {
				continue
			}
			live++
			if live == sampledPerSide {
				share += math.Ldexp(float64(uint64(e.position-s.table.self.position)*uint64(side)), -64)
				break
			}
		}
	}
	// k gaps span a share whose reciprocal averages N/(k-1). The median gap would be ln 2 short.
	return (2*sampledPerSide-1)/share + 1
}

// reading combines the samples of peers spread evenly round the ring. It is 0 if they are too few.
func (s *sizer) reading() (peers, confidence float64) {
	local := float64(s.table.self.sample)
	if local == 0 {
		return 0, 0
	}
	var room [slotsPerLevel]float64
	samples := room[:0]
	for e := range s.samplers((*entry).sampled) {
		samples = append(samples, float64(e.sample))
	}
	slices.Sort(samples)
	if s.table.span.whole() {
		// A count is exact, unless the others' samples show that this peer has missed many of them.
		if len(samples) >= 3 && samples[(len(samples)-1)/3] > 1.25*local {
			return 0, 0
		}
		return local, 1
	}
	// Nearby peers' samples err together, so a set with wide gaps is only better than nothing.
	partial := 4*len(samples) < 3*topSlots(s.table.self.public)
	if len(samples) < minSamples || partial && s.baseline > 0 {
		return 0, 0
	}
	peers, confidence = combine(samples)
	if partial {
		confidence = min(confidence, doubtful)
	}
	return peers, confidence
}

func (e *entry) sampled() bool { return e.state == up && e.sample >= 1 && e.sample < maxPeers }

// samplers visits one peer from each top-level slot. Their positions choose them, not their claims.
func (s *sizer) samplers(usable func(*entry) bool) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for slot := range slots(s.table.self.position, s.table.self.public, 1) {
			if e := s.table.filling(slot, usable); e != nil && !yield(e) {
				return
			}
		}
	}
}

// combine averages sorted samples, leaving out those too far from the median to be honest.
func combine(samples []float64) (peers, confidence float64) {
	spread := 1 / math.Sqrt(2*sampledPerSide) // of one honest sample, relative to the truth
	median := (samples[(len(samples)-1)/2] + samples[len(samples)/2]) / 2
	var sum, kept float64
	for _, sample := range samples {
		if math.Abs(math.Log(sample/median)) <= 2.5*spread {
			sum, kept = sum+sample, kept+1
		}
	}
	if kept == 0 {
		return 0, 0
	}
	within := math.Erf(0.1 / (spread / math.Sqrt(kept)) / math.Sqrt2)
	return sum / kept, within * kept / float64(len(samples))
}

func (s *sizer) holdBaseline() {
	s.estimate = Estimate{Peers: math.Round(s.baseline), Confidence: doubtful, Known: true}
}

func (s *sizer) update(peers, confidence float64, elapsed time.Duration) {
	if peers < suddenDrop*s.baseline {
		s.lowFor += elapsed
		if s.lowFor < dropLasts {
			s.holdBaseline()
			return
		}
		s.baseline = peers
	}
	s.lowFor = 0
	s.estimate = Estimate{Peers: peers, Confidence: confidence, Known: true}
	// A baseline that is too high would make the truth look like a sudden drop.
	if confidence <= doubtful || confidence < convincing && s.baseline > 0 {
		peers = min(peers, s.baseline)
	}
	s.baseline = max(peers, s.baseline*(1-baselineFallsBy*elapsed.Hours()))
}
