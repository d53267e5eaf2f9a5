package link_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	ms   = time.Millisecond
	mbit = 1e6 / 8
)

// home is a volunteer's line.
func home(mbits float64) sim.Link {
	return sim.Link{RTT: 80 * ms, Jitter: 10 * ms, Loss: 0.01, UpBytesPerSecond: mbits * mbit}
}

// station is a host that counts what it gets, and answers questions.
type station struct {
	*sim.Host
	notes, bytes int
	from         host.Sender
	// thinks is how long a read takes it.
	thinks time.Duration
	downs  []wire.Key
	// waits are how long each question took to be answered.
	waits map[uint64][]time.Duration
	asked map[uint64]time.Duration
	// via names its relays, if it has any.
	via string
}

func (s *station) Addr() host.Addr {
	return host.Addr{ID: s.ID(), Dial: cmp.Or(s.via, s.Host.Addr().Dial)}
}

func add(w *sim.World, role wire.Role, config sim.HostConfig) *station {
	if config.Grant == nil {
		config.Grant = &wire.Grant{Card: wire.Card{Role: role, Key: sim.Scheme.Signer(w.NewSeed()).Key()}}
	}
	s := &station{Host: w.Add(config), waits: map[uint64][]time.Duration{}, asked: map[uint64]time.Duration{}}
	s.Start(func(host.Host, kv.Disk) host.Machine { return s })
	return s
}

func peer(w *sim.World, addr string, line sim.Link) *station {
	return add(w, wire.RolePeer, sim.HostConfig{Addr: addr, Link: line})
}

var filler = string(make([]byte, wire.MaxMessageBytes))

func note(bytes int) *wire.Refusal { return &wire.Refusal{Detail: filler[:bytes]} }

// question labels a message that wants an answer of some size.
func (s *station) question(replyBytes int) (label wire.Hash) {
	id := uint64(len(s.asked))
	s.asked[id] = s.Elapsed()
	binary.BigEndian.PutUint64(label[:], id)
	binary.BigEndian.PutUint64(label[8:], uint64(replyBytes))
	return label
}

func (s *station) read(to *station, bytes, replyBytes int) {
	query := wire.Query{Ops: []wire.Op{{Value: []byte(filler[:bytes])}}}
	s.Process().Send(to.Addr(), &wire.Read{Cohort: s.question(replyBytes), Queries: []wire.Query{query}})
}

func (s *station) propose(voters []*station, bytes int) {
	block := &wire.Refusal{Cohort: s.question(130), Detail: filler[:bytes]}
	for _, voter := range voters {
		s.Process().Send(voter.Addr(), block)
	}
}

// copyTo keeps a copy flowing, as a fetcher that asks ahead does.
func (s *station) copyTo(to *station, from *sim.Process) {
	const pieceBytes, ahead = 256 << 10, 24
	sent := 0
	var feed func()
	feed = func() {
		for ; sent < to.bytes/pieceBytes+ahead; sent++ {
			from.SendBulk(to.Addr(), note(pieceBytes))
		}
		from.After(20*ms, feed)
	}
	feed()
}

func (s *station) answer(to host.Addr, label wire.Hash) {
	s.Process().Send(to, &wire.Refusal{Cohort: label, Reachable: 1, Detail: filler[:binary.BigEndian.Uint64(label[8:])]})
}

func (s *station) Receive(from host.Sender, m wire.Message) {
	s.from = from
	switch m := m.(type) {
	case *wire.Locate:
		s.Process().Send(from.Addr, note(int(m.Serial)))
	case *wire.Read:
		s.Process().After(s.thinks, func() { s.answer(from.Addr, m.Cohort) })
	case *wire.Refusal:
		switch id := binary.BigEndian.Uint64(m.Cohort[:]); {
		case m.Reachable == 1:
			s.waits[id] = append(s.waits[id], s.Elapsed()-s.asked[id])
		case m.Cohort != wire.Hash{}:
			s.answer(from.Addr, m.Cohort)
		default:
			s.notes, s.bytes = s.notes+1, s.bytes+len(m.Detail)
		}
	}
}

// nth is how long each question took to get so many answers. Without them, that is an hour.
func (s *station) nth(n int, from uint64) (waits []time.Duration) {
	for id := from; id < uint64(len(s.asked)); id++ {
		wait := time.Hour
		if len(s.waits[id]) >= n {
			wait = s.waits[id][n-1]
		}
		waits = append(waits, wait)
	}
	return waits
}

// share runs the world, and gives the part of a line's rate that reached each station meanwhile.
func share(w *sim.World, over time.Duration, mbits float64, to ...*station) (shares []float64) {
	for _, s := range to {
		shares = append(shares, float64(s.bytes))
	}
	w.Run(over)
	for i, s := range to {
		shares[i] = (float64(s.bytes) - shares[i]) / over.Seconds() / (mbits * mbit)
	}
	return shares
}

func repeat(w *sim.World, times int, gap time.Duration, do func()) {
	for range times {
		do()
		w.Run(gap)
	}
}

func (s *station) LinkDown(id wire.Key) { s.downs = append(s.downs, id) }

func quantile(waits []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(waits))[int(q*float64(len(waits)))]
}
