package report

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Burden is what one class of peers bore in a window.
type Burden struct {
	// The rates are means for a running peer, copies included.
	SentBytesPerS     float64 `json:"sent_bytes_per_s"`
	ReceivedBytesPerS float64 `json:"received_bytes_per_s"`
	// The shares are of all the running peers' seats, and of the bytes in their whole copies.
	VoteShare   float64 `json:"vote_share"`
	StoredShare float64 `json:"stored_share"`
}

// borne adds up some peers' samples. Votes and stored are each multiplied by the time that they lasted.
type borne struct{ seconds, sent, received, votes, stored float64 }

func (b *borne) add(more borne) {
	*b = borne{b.seconds + more.seconds, b.sent + more.sent, b.received + more.received, b.votes + more.votes, b.stored + more.stored}
}

func borneBetween(before, now *record.Sample) borne {
	seconds := (now.At - before.At).Seconds()
	b := borne{
		seconds: seconds, stored: float64(now.WholeBytes()) * seconds,
		sent: float64(now.SentBytes - before.SentBytes), received: float64(now.ReceivedBytes - before.ReceivedBytes),
	}
	for i := range now.Arcs {
		if now.Arcs[i].Votes() {
			b.votes += seconds
		}
	}
	return b
}

// measureClasses needs samples with their costs, which the hosts of a spread run do not keep.
func (w *Window) measureClasses(r *record.Record, p *plan.Plan, from, to time.Duration) {
	peers := make([]borne, len(p.Members))
	r.Strides(func(before, now *record.Sample) {
		if at := r.Tick(now); before.Costed() && from < at && at <= to {
			peers[now.Peer].add(borneBetween(before, now))
		}
	})
	var all borne
	classes := map[string]*borne{}
	for _, class := range p.Classes {
		classes[class.Name] = &borne{}
	}
	for i, peer := range peers {
		class := p.Members[i].Class
		all.add(peer)
		classes[class.Name].add(peer)
		w.BusiestUplinkShare = max(w.BusiestUplinkShare, ratio(peer.sent, peer.seconds*class.Link.Model().UpBytesPerSecond))
	}
	if all.seconds == 0 {
		return
	}
	w.Burdens = map[string]Burden{}
	for name, class := range classes {
		w.Burdens[name] = Burden{
			SentBytesPerS: ratio(class.sent, class.seconds), ReceivedBytesPerS: ratio(class.received, class.seconds),
			VoteShare: ratio(class.votes, all.votes), StoredShare: ratio(class.stored, all.stored),
		}
	}
}

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}
