package simrun

import (
	"reflect"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/probe"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/spent"
)

// sample has each peer report from an event of its own, so that it is done in parallel. Most of a
// large ring's reports repeat the peer's last list of arcs, so they leave it out.
func (r *Run) sample() {
	at := r.now()
	r.recorder.Sent(at, r.Ring.SentByKind())
	for i, peer := range r.Ring.Peers {
		if !peer.Up() || peer.Frozen() {
			continue
		}
		peer.Process().After(0, func() {
			sample := probe.Sample(new(peer.Node.Status()))
			sample.At, sample.Peer, sample.Run, sample.SentBytes = at, i, peer.Starts, peer.Traffic().BytesOut
			sample.ReceivedBytes = peer.Traffic().BytesIn
			r.moved[i] = sample.HandoffBytesIn
			r.readMeter(&sample)
			if len(sample.Arcs) > 0 && slices.EqualFunc(sample.Arcs, r.reported[i], sameHolding) {
				sample.Arcs = nil
			} else {
				r.reported[i] = sample.Arcs
			}
			r.recorder.Sample(sample)
		})
	}
	r.Ring.After(r.plan.Record.StatusEvery.Duration, r.sample)
}

func (r *Run) newMeter(peer int, h *sim.Host) *probe.Meter {
	r.meters[peer] = &probe.Meter{Schedule: r.metering, Now: func() time.Duration { return h.Elapsed() - r.plan.Warmup.Duration }}
	return r.meters[peer]
}

func (r *Run) readMeter(sample *record.Sample) {
	peer := r.Ring.Peers[sample.Peer]
	news := r.meters[sample.Peer].Read(sample, func() (spent.Figures, record.Costs) {
		return peer.Node.Spent(), record.Costs{Packets: peer.Traffic().PacketsOut}
	})
	if news != nil {
		r.recorder.Spent(news.On(sample.Peer))
	}
}

func (r *Run) movedBytes() (total uint64) {
	for _, bytes := range r.moved {
		total += bytes
	}
	return total
}

func sameHolding(a, b record.Holding) bool {
	a.VoterIDs, b.VoterIDs = nil, nil // the cohort's hash covers them
	return reflect.DeepEqual(&a, &b)
}

// restoreHoldings has the samples that left their arcs out share the list that they repeated.
func (r *Run) restoreHoldings(result *record.Record) *record.Record {
	for i := range result.Samples {
		if sample := &result.Samples[i]; sample.Arcs == nil {
			sample.Arcs = r.reported[sample.Peer]
		} else {
			r.reported[sample.Peer] = sample.Arcs
		}
	}
	return result
}
