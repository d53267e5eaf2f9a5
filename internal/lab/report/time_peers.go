package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/spent"
)

const (
	// laggards is how many of the slowest arcs and hosts are named.
	laggards = 5
	// A host that loses stolenShare of its time is starved, and one that works for fullShare has too much to do.
	stolenShare, fullShare = 0.15, 0.85
)

// peerSpan is a peer in a window, or the sum of several.
type peerSpan struct {
	record.PeerSpent
	// sending is how long its uplink needed for what it sent.
	sending time.Duration
	// fullest is the most of its uplink that it used while it coordinated an arc, or all the while.
	fullest float64
}

func (p *peerSpan) votes() bool { return len(p.Seats) > 0 }

func (p *peerSpan) coordinates() bool {
	return slices.ContainsFunc(p.Arcs, func(a spent.ArcFigures) bool { return a.Coordinated() })
}

func (p *peerSpan) share(of time.Duration) float64 { return ratio(of.Seconds(), p.Span.Seconds()) }

func (p *peerSpan) rate(of uint64) float64 { return ratio(float64(of), p.Span.Seconds()) }

// sumOf counts all arcs as one.
func sumOf(peers []*peerSpan) (sum peerSpan, arcs spent.ArcFigures) {
	for _, p := range peers {
		own := p.Figures
		own.Arcs = nil
		sum.Merge(&record.PeerSpent{Figures: own, Costs: p.Costs})
		sum.sending += p.sending
		for i := range p.Arcs {
			arcs.Merge(&p.Arcs[i])
		}
	}
	return sum, arcs
}

func (s *span) gatherPeers() {
	peers := map[int]*peerSpan{}
	for i := range s.Spent.Peers {
		if more := &s.Spent.Peers[i]; s.has(more.From) {
			if peers[more.Peer] == nil {
				peers[more.Peer] = &peerSpan{PeerSpent: record.PeerSpent{Peer: more.Peer, Host: more.Host}}
			}
			peers[more.Peer].Merge(more)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(peers)) {
		p := peers[index]
		rate := s.plan.Members[index].Class.Link.Model().UpBytesPerSecond
		p.sending = time.Duration(ratio(float64(p.LineBytes), rate) * float64(time.Second))
		p.fullest = slices.Max(append(each(p.Arcs, func(a spent.ArcFigures) float64 { return a.Sending(rate) }), p.share(p.sending)))
		s.peers = append(s.peers, p)
	}
}

func (s *span) second(w *Window) *table {
	t := &table{
		Title: "A peer's second", Words: 1,
		Note: "Means, in ms unless marked. Stalled is when a timer was over 10 ms late. Waiting is what the four before it leave, though they can overlap: " +
			"the peer waits for packets. The wait for a core is summed over its threads.",
		Head: []string{"", "Peers", "Computing", "Sending", "On disk", "Stalled", "Waiting", "For a core", "Sync waits", "Packets", "Sent, kB", "Copies, kB", "Written, kB"},
	}
	add := func(name string, peers []*peerSpan) {
		if sum, _ := sumOf(peers); len(peers) > 0 {
			of := func(d time.Duration) float64 { return 1000 * sum.share(d) }
			t.add(name, len(peers), of(sum.CPU), of(sum.sending), of(sum.OnDisk), of(sum.Stalled), of(max(sum.Span-sum.CPU-sum.sending-sum.OnDisk-sum.Stalled, 0)), of(sum.CoreWait),
				sum.rate(sum.Syncs.Count()), sum.rate(sum.Packets), sum.rate(sum.LineBytes)/1e3, sum.rate(sum.CopyBytes)/1e3, sum.rate(sum.WrittenBytes)/1e3)
		}
	}
	voters := where(s.peers, (*peerSpan).votes)
	slices.SortStableFunc(voters, func(a, b *peerSpan) int {
		return cmp.Or(cmp.Compare(a.share(a.CPU), b.share(b.CPU)), cmp.Compare(a.rate(a.LineBytes), b.rate(b.LineBytes)))
	})
	add("Every peer", s.peers)
	add("Voters, up to the 90%", voters[:len(voters)*9/10])
	add("Voters, the busiest 10%", voters[len(voters)*9/10:])
	add("Coordinators", where(voters, (*peerSpan).coordinates))
	add("With no vote", where(s.peers, func(p *peerSpan) bool { return !p.votes() }))
	var clientCPU time.Duration
	for _, h := range s.hosts {
		clientCPU += h.clientCPU
	}
	offered := 0
	for _, stream := range w.Streams {
		offered += stream.Offered
	}
	if w.ClientCPUMsPerRequest = ratio(ms(clientCPU), float64(offered)); clientCPU > 0 {
		t.Note += fmt.Sprintf(" Clients took %.2f ms of CPU for a request, with their watches and the recording.", w.ClientCPUMsPerRequest)
	} else {
		t.Note += " The simulator knows no CPU time, and no bytes written."
	}
	return t
}

// hostSpan is the sum of a machine's peers. The simulator knows nothing more of one.
type hostSpan struct {
	peerSpan
	index        int
	peers        []*peerSpan
	coordinated  spent.ArcFigures
	busy, stolen float64
	clientCPU    time.Duration
}

func (s *span) gatherHosts() {
	peers, machines := map[int][]*peerSpan{}, map[int]record.HostSpent{}
	for _, p := range s.peers {
		peers[p.Host] = append(peers[p.Host], p)
	}
	for _, more := range s.Spent.Hosts {
		if m := machines[more.Host]; s.has(more.From) {
			machines[more.Host] = record.HostSpent{Span: m.Span + more.Span, Busy: m.Busy + more.Busy, Stolen: m.Stolen + more.Stolen, ClientCPU: m.ClientCPU + more.ClientCPU}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(peers)) {
		m := machines[index]
		h := &hostSpan{index: index, peers: peers[index], busy: ratio(ms(m.Busy), ms(m.Span)), stolen: ratio(ms(m.Stolen), ms(m.Span)), clientCPU: m.ClientCPU}
		h.peerSpan, h.coordinated = sumOf(h.peers)
		s.hosts = append(s.hosts, h)
	}
}

func (s *span) host(index int) *hostSpan {
	i, _ := slices.BinarySearchFunc(s.hosts, index, func(h *hostSpan, index int) int { return h.index - index })
	return s.hosts[i]
}

// strain says what is wrong with a whole machine.
func (h *hostSpan) strain() (reasons []spent.Reason) {
	if h.stolen >= stolenShare {
		reasons = append(reasons, spent.Because(spent.Starved, "%.0f%% of host %d's time was stolen", 100*h.stolen, h.index))
	}
	if h.busy+h.stolen >= fullShare {
		reasons = append(reasons, spent.Because(spent.Starved, "host %d's cores were %.0f%% taken", h.index, 100*(h.busy+h.stolen)))
	}
	return reasons
}

func (s *span) whyHost(h *hostSpan) []spent.Reason {
	facts := spent.Facts{Stalled: h.share(h.Stalled), Sync: h.Syncs.Mean(), Backlog: h.coordinated.Uplink.Mean()}
	for _, p := range where(h.peers, (*peerSpan).coordinates) {
		facts.Sending = max(facts.Sending, p.fullest)
	}
	reasons := append(facts.Reasons(), h.strain()...)
	own := len(reasons)
	for _, a := range s.arcs {
		if !slices.ContainsFunc(a.coordinators, func(p *peerSpan) bool { return p.Host == h.index }) {
			continue
		}
		if s.isBusy(a) {
			reasons = append(reasons, spent.Because(spent.Load, "it coordinated %s, with %.0f requests a second", a.Arc, a.rate))
		} else if why := s.whyArc(a); len(why) > 0 && (own == 0 || why[0].Cause == spent.Fault) {
			reasons = append(reasons, spent.Because(why[0].Cause, "in %s, which it coordinated", a.Arc))
		}
	}
	return gathered(reasons)
}

// slowestHosts has the most stalled one too, even if it coordinated nothing.
func (s *span) slowestHosts(w *Window) *table {
	t := &table{
		Title: "The slowest hosts", Note: "By the p99 wait of the requests that they coordinated. In the simulator, each peer is a host.", Words: 1, Wordy: true,
		Head: []string{"Host", "p99 ms", "Busy, %", "Stolen, %", "Stalled, %", "Why"},
	}
	if len(s.hosts) == 0 {
		return t
	}
	hosts := slices.Clone(s.hosts)
	slices.SortStableFunc(hosts, func(a, b *hostSpan) int {
		return cmp.Compare(b.coordinated.Wait.Quantile(0.99), a.coordinated.Wait.Quantile(0.99))
	})
	stalled := slices.MaxFunc(hosts, func(a, b *hostSpan) int { return cmp.Compare(a.share(a.Stalled), b.share(b.Stalled)) })
	if hosts = hosts[:min(laggards-1, len(hosts))]; !slices.Contains(hosts, stalled) {
		hosts = append(hosts, stalled)
	}
	for _, h := range hosts {
		why := s.whyHost(h)
		w.SlowestHosts = append(w.SlowestHosts, Laggard{fmt.Sprint(h.index), why})
		t.add(h.index, h.coordinated.Wait.Quantile(0.99), 100*h.busy, 100*h.stolen, 100*h.share(h.Stalled), because(why))
	}
	return t
}
