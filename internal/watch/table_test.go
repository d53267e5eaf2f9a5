package watch

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// peer serves the zero cohort, and has one timer at a time.
type peer struct {
	host.Host
	*Table
	now, due time.Duration
	fire     func()
	hints    []*wire.WatchHint
}

func newPeer() *peer {
	p := &peer{}
	p.Table = NewTable(p, p)
	return p
}

func (p *peer) Serving(cohort wire.Hash) (Seat, bool)              { return Seat{}, cohort == wire.Hash{} }
func (p *peer) Redirection(ring.Position, wire.Hash) *wire.Located { return &wire.Located{} }
func (p *peer) Elapsed() time.Duration                             { return p.now }
func (p *peer) Stop()                                              { p.fire = nil }

func (p *peer) After(wait time.Duration, fire func()) host.Timer {
	p.due, p.fire = p.now+wait, fire
	return p
}

func (p *peer) Send(_ host.Addr, m wire.Message) {
	if hint, ok := m.(*wire.WatchHint); ok {
		p.hints = append(p.hints, hint)
	}
}

// run gives the hints of that time.
func (p *peer) run(span time.Duration) []*wire.WatchHint {
	end := p.now + span
	for p.hints = nil; p.fire != nil && p.due <= end; {
		fire := p.fire
		p.now, p.fire = p.due, nil
		fire()
	}
	p.now = end
	return p.hints
}

// ask gives the answer to a lease, or 0.
func (p *peer) ask(from host.Sender, lease int, names ...wire.Name) wire.WatchEvent {
	p.hints = nil
	if p.Receive(from, &wire.Watch{Lease: uint64(lease), Names: names}); p.hints == nil {
		return 0
	}
	return p.hints[0].Event
}

func card(app, holder byte, device *wire.Device) host.Sender {
	return host.Sender{Addr: host.Addr{ID: wire.Key{app, holder}}, Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, App: wire.ID{app}}, Device: device}}
}

func names(first, count int) []wire.Name {
	all := make([]wire.Name, count)
	for i := range all {
		binary.BigEndian.PutUint64(all[i].Key[:], uint64(first+i))
	}
	return all
}

func change(app byte, key int) []txn.Change {
	return []txn.Change{{App: wire.ID{app}, Name: names(key, 1)[0]}}
}

func (p *peer) fill(from host.Sender) (held int) {
	for p.ask(from, held, names(held, MaxNames)...) == wire.WatchBegan {
		held += MaxNames
	}
	return held
}

func TestEachCardLeavesRoomForOthersAndLapsedLeasesLeaveNothing(t *testing.T) {
	p := newPeer()
	require.Equal(t, tableNames/2, p.fill(card(1, 0, nil)))
	require.Zero(t, p.ask(card(1, 0, nil), 0, names(0, MaxNames)...), "a full table still renews")
	require.Equal(t, tableNames/4, p.fill(card(2, 0, nil)))
	require.Equal(t, deviceNames, p.fill(card(3, 1, &wire.Device{})))
	require.Equal(t, deviceNames, p.fill(card(3, 2, &wire.Device{})))

	p.Committed(1, change(1, 0))
	p.now = 3 * RenewEvery
	p.Sweep()
	require.Empty(t, p.run(time.Second))
	require.Zero(t, p.names+len(p.leases)+len(p.byKey)+len(p.byCohort)+len(p.ofApp)+len(p.ofHolder)+len(p.queues)+len(p.changedAt))
}

func TestACardHearsOnlyOfWhatItMayRead(t *testing.T) {
	p, key := newPeer(), names(0, 1)
	asPeer := card(1, 1, nil)
	asPeer.Grant.Card.Role = wire.RolePeer
	require.Equal(t, wire.WatchRefused, p.ask(asPeer, 1, key...))
	require.Equal(t, wire.WatchRefused, p.ask(card(1, 2, &wire.Device{Groups: []wire.ID{{9}}}), 2, key...))
	require.Equal(t, wire.WatchRefused, p.ask(card(1, 0, nil), 3, names(0, MaxNames+1)...))
	require.Equal(t, wire.WatchBegan, p.ask(card(2, 0, nil), 4, key...))
	require.Equal(t, wire.WatchBegan, p.ask(card(1, 0, nil), 5, key...))
	p.ask(card(1, 2, nil), 5) // another card cannot end it
	p.Committed(7, change(1, 0))
	require.Equal(t, []*wire.WatchHint{{Lease: 5, Event: wire.WatchChanged, Height: 7, Names: key}}, p.run(time.Second))
}

func TestACrowdOfWatchersIsPacedAndHoldsUpNoOtherApp(t *testing.T) {
	p, key := newPeer(), names(0, 1)
	const crowd = 20_000
	for i := range crowd {
		p.ask(card(1, 0, nil), i, key...)
	}
	p.ask(card(2, 0, nil), crowd, key...)
	p.Committed(1, change(1, 0))
	first := p.run(time.Second)
	require.LessOrEqual(t, len(first)*first[0].Msgsize(), bytesPerSecond+2*burstBytes)
	p.Committed(2, append(change(1, 0), change(2, 0)...))
	rest := p.run(time.Minute)
	require.EqualValues(t, crowd, rest[1].Lease)
	require.Len(t, rest, crowd+1, "changes that wait share a hint")
	for _, hint := range rest {
		require.EqualValues(t, 2, hint.Height)
	}
}

// BenchmarkTable gives what a full table adds to each key that is written, and what a renewal costs.
func BenchmarkTable(b *testing.B) {
	p, from, unwatched := newPeer(), card(1, 0, nil), change(1, -1)
	p.fill(from)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			p.Committed(1, unwatched)
		}
	})
	b.Run("renewal", func(b *testing.B) {
		m := &wire.Watch{Names: names(0, MaxNames)}
		for b.Loop() {
			p.Receive(from, m)
		}
	})
}
