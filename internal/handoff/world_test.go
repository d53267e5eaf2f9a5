package handoff

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const roundTrip = 80 * time.Millisecond

var testArc = ring.Arc{Start: 1 << 62, Depth: 2}

// world is one cohort and its receivers, on a seeded network that encodes every message.
type world struct {
	t      testing.TB
	now    time.Duration
	events []*event
	random *rand.Rand
	loss   float64
	trust  *identity.Trust
	cohort *lineage.Cohort
	peers  []*peer
	// states has the arc at every height.
	states  []*kv.Memory
	driveTo uint64
	// uninvited is the one peer that may not copy.
	uninvited wire.Key
}

type event struct {
	at   time.Duration
	fire func()
}

func (e *event) Stop() { e.fire = nil }

type peer struct {
	*kv.Memory
	w                         *world
	signer                    identity.Signer
	copier                    *Copier
	synced                    *kv.Memory
	height, readRate          uint64
	scanned                   int
	life, openSnapshots       int
	public, holds, dead, busy bool
	// lie may replace or drop what the peer sends.
	lie func(wire.Message) wire.Message
}

func newWorld(t testing.TB, seed uint64, voters, public int) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), states: []*kv.Memory{kv.NewMemory()}}
	root := identity.Ed25519.Signer(identity.Seed{0xff})
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: root.Key()}}}
	charter := wire.Charter{Ring: identity.RingID(&council), Council: council, Settings: wire.Settings{Voters: 19}, Anchors: []wire.Anchor{{}}}
	var err error
	w.trust, err = identity.NewTrust(identity.Ed25519, wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(root, &charter)}})
	require.NoError(t, err)
	record := wire.Cohort{Arc: wire.Arc{Arc: testArc}}
	for seat := range voters {
		p := w.addPeer(seat < public)
		p.holds = true
		record.Voters = append(record.Voters, wire.Member{ID: p.signer.Key(), Public: p.public})
	}
	w.cohort, err = lineage.NewCohort(record)
	require.NoError(t, err)
	return w
}

func (w *world) addPeer(public bool) *peer {
	p := &peer{w: w, public: public, synced: kv.NewMemory(), signer: identity.Ed25519.Signer(identity.Seed{byte(len(w.peers))})}
	w.peers = append(w.peers, p)
	p.restart()
	return p
}

// restart loses timers, snapshots and every write since the last sync.
func (p *peer) restart() {
	p.life++
	p.Memory, p.openSnapshots = p.synced.Clone(), 0
	hashes := NewHashes(p)
	p.copier = New(Config{
		Host: p, Disk: hashes, Hashes: hashes, Trust: p.w.trust, Signer: p.signer, Peers: p,
		Busy: func() bool { return p.busy },
		Source: func(cohort wire.Hash) Source {
			if p.holds && cohort == p.w.cohort.ID {
				return p
			}
			return nil
		},
	})
}

func (w *world) after(wait time.Duration, fire func()) *event {
	e := &event{at: w.now + wait, fire: fire}
	w.events = slices.Insert(w.events, sort.Search(len(w.events), func(i int) bool { return w.events[i].at > e.at }), e)
	return e
}

func (w *world) run(limit time.Duration, until func() bool) bool {
	for end := w.now + limit; !until(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := w.events[0]
		if w.events, w.now = w.events[1:], e.at; e.fire != nil {
			e.fire()
		}
	}
	return true
}

func (w *world) wait(d time.Duration) { w.run(d, func() bool { return false }) }

func recordKey(i int) []byte {
	ranges := txn.Ranges(testArc)
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
	return slices.Concat(ranges[i%min(2, len(ranges))].Start[:3], sum[:], sum[:7])
}

func (w *world) record(i, size int) kv.Change {
	value := make([]byte, size)
	binary.BigEndian.PutUint64(value, w.random.Uint64())
	return kv.Change{Key: recordKey(i), Value: value}
}

func (w *world) fill(count, size int) {
	changes := make([]kv.Change, count)
	for i := range changes {
		changes[i] = w.record(i, size)
	}
	w.commit(changes...)
}

func (w *world) height() uint64 { return uint64(len(w.states) - 1) }

func (w *world) commit(changes ...kv.Change) {
	state := w.states[w.height()].Clone()
	state.Write(changes)
	w.states = append(w.states, state)
	for _, p := range w.peers {
		if p.holds && !p.dead {
			p.copier.config.Disk.Write(changes)
			p.Memory, p.synced, p.height = state.Clone(), state, w.height()
			p.copier.Committed(p)
		}
	}
}

func (w *world) keepCommitting(every time.Duration, block func()) {
	w.after(every, func() {
		block()
		w.keepCommitting(every, block)
	})
}

func (w *world) keepWriting(every time.Duration) {
	w.keepCommitting(every, func() { w.commit(w.record(w.random.IntN(1000), 100)) })
}

func (w *world) obeyDrives() {
	w.keepCommitting(roundTrip, func() {
		if w.driveTo > w.height() {
			w.commit()
		}
	})
}

func fingerprint(state kv.Reader) wire.Hash {
	hasher := newLeafHasher()
	for _, r := range txn.Ranges(testArc) {
		state.Scan(r, func(key, value []byte) bool {
			hasher.add(kv.Change{Key: key, Value: value})
			return true
		})
	}
	return hasher.take(nil).hash
}

// start begins a copy, and checks on its end that the right state is durable.
func (p *peer) start() (k *Copy, done func() bool) {
	finished := false
	k = p.copier.Start(p.w.cohort, func(base wire.Base) {
		require.False(p.w.t, finished)
		require.Equal(p.w.t, p.w.baseAt(base.Height).Block, base.Block)
		require.Equal(p.w.t, fingerprint(p.w.states[base.Height]), fingerprint(p.synced))
		finished = true
	})
	return k, func() bool { return finished }
}

func (p *peer) mustCopy(limit time.Duration) (took time.Duration) {
	began := p.w.now
	_, done := p.start()
	require.True(p.w.t, p.w.run(limit, done), "the copy did not finish")
	return p.w.now - began
}

func (p *peer) moved() uint64 {
	in, out := p.copier.Moved()
	return in + out
}

func (w *world) baseAt(height uint64) wire.Base {
	return wire.Base{Cohort: w.cohort.ID, Height: height, Block: wire.Hash{byte(height), 1}, Tally: wire.Tally{Bytes: w.states[height].Bytes()}}
}

func (p *peer) Cohort() *lineage.Cohort    { return p.w.cohort }
func (p *peer) Base() wire.Base            { return p.w.baseAt(p.height) }
func (p *peer) Addr(id wire.Key) host.Addr { return host.Addr{ID: id} }
func (p *peer) Admits(id wire.Key) bool    { return id != p.w.uninvited }
func (p *peer) Down(wire.Key) bool         { return false }
func (p *peer) Now() time.Time             { return time.Unix(0, 0).Add(p.w.now) }
func (p *peer) Elapsed() time.Duration     { return p.w.now }
func (p *peer) Rand() *rand.Rand           { return p.w.random }
func (p *peer) Usage() (used, free uint64) { return p.Bytes(), 1 << 40 }

func (p *peer) DriveTo(height uint64) {
	if p == p.w.peers[0] {
		p.w.driveTo = max(p.w.driveTo, height)
	}
}

func (p *peer) After(wait time.Duration, fire func()) host.Timer {
	life := p.life
	return p.w.after(wait, func() {
		if p.life == life && !p.dead {
			fire()
		}
	})
}

func (p *peer) Purge(done func()) { p.AfterSync(done) }

func (p *peer) AfterSync(done func()) {
	state := p.Clone()
	p.After(5*time.Millisecond, func() {
		p.synced = state
		done()
	})
}

type countedSnapshot struct {
	kv.Reader
	p *peer
}

func (s countedSnapshot) Scan(within kv.Range, visit func(key, value []byte) bool) {
	s.Reader.Scan(within, func(key, value []byte) bool {
		s.p.scanned += len(key) + len(value)
		return visit(key, value)
	})
}

func (s countedSnapshot) Get(key []byte) []byte {
	value := s.Reader.Get(key)
	s.p.scanned += len(value)
	return value
}

// Aside takes as long as the peer's disk does.
func (s countedSnapshot) Aside(read, done func()) {
	before := s.p.scanned
	if read(); s.p.readRate == 0 {
		done()
	} else {
		s.p.After(timeFor(uint64(s.p.scanned-before), s.p.readRate), done)
	}
}

func (s countedSnapshot) Close() { s.p.openSnapshots-- }

func (p *peer) Snapshot() kv.Snapshot {
	p.openSnapshots++
	return countedSnapshot{p.Clone(), p}
}

func (p *peer) sender() host.Sender {
	return host.Sender{Addr: host.Addr{ID: p.signer.Key()}, Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}}
}

func (p *peer) SendBulk(to host.Addr, m wire.Message) { p.Send(to, m) }

// Send reaches a peer that only dials out directly from public voters alone, and otherwise by a relay.
func (p *peer) Send(to host.Addr, m wire.Message) {
	w := p.w
	if p.lie != nil {
		m = p.lie(m)
	}
	i := slices.IndexFunc(w.peers, func(q *peer) bool { return q.signer.Key() == to.ID })
	if m == nil || i < 0 || w.random.Float64() < w.loss {
		return
	}
	q, from, flight := w.peers[i], p.sender(), roundTrip/2
	if !q.public && (!p.public || w.cohort.Seat(p.signer.Key()) < 0) {
		from.Dial, flight = host.ViaRelays, roundTrip
	}
	m, err := wire.Decode(wire.Encode(nil, m))
	require.NoError(w.t, err)
	q.After(flight+time.Duration(w.random.IntN(2000))*time.Microsecond, func() { q.copier.Receive(from, m) })
}
