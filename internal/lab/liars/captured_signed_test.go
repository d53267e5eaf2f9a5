package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// signed is an entry in the colluders' arc from an app whose key they have. Its card has no quota, which is what a forged count comes to.
func (r *capturedRing) signed(serial int, op wire.Op) wire.Entry {
	file, t := r.app.File, r.madeUp(serial, op).Signed.Txns[0]
	for t.App = file.Grant.Card.App; !r.own.Arc.Contains(t.Ops[0].Name.Position(t.App)); {
		t.Ops[0].Name.Group[3]++
	}
	return wire.Entry{Step: wire.StepVote, Signed: txn.Sign(r.speaker.peer.Trust, r.Genesis.Scheme.Signer(file.Signing), &file.Grant, t)}
}

// A budget this small gets the least leeway, of 32 MiB.
func expectStoppedAtTheLeeway(t *testing.T, p *simring.Peer, arc ring.Arc) {
	bytes := bytesIn(p, txn.Ranges(arc)...)
	require.Greater(t, bytes, 30<<20, "set-up: the blocks are run")
	require.Less(t, bytes, 40<<20)
}

func TestACapturedArcWithAnAppsKeyCannotGrowWithoutEnd(t *testing.T) {
	t.Parallel()
	r := smallCapturedRing(t)
	r.holders = r.holders[:1]
	r.enlist()
	value := make([]byte, 1<<20)
	for i := range 48 {
		r.commitEntries(r.signed(i, wire.Op{Kind: wire.OpPut, Value: value}))
	}
	expectStoppedAtTheLeeway(t, r.holders[0], r.captured.Arc.Arc)
}

// An honest arc that invites nobody looks the same to its one small voter as a captured one.
func TestAVoterThatIsNeverRelievedStopsAtItsLeewayAndTheArcGoesOn(t *testing.T) {
	t.Parallel()
	for name, coordinates := range map[string]bool{"a voter": false, "the coordinator": true} {
		t.Run(name, func(t *testing.T) {
			r := newLopsidedRing(t, 1, 24, 2)
			first, other := r.Genesis.Founding.Cohorts[0], r.Genesis.Founding.Cohorts[1]
			r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
				_, invites := m.(*wire.Invite)
				return !invites
			})
			small := r.Peer(first.Voters[(int(first.First)+1)%4].ID)
			if coordinates {
				small = r.Peer(first.Voters[first.First].ID)
			}
			r.limit(small)
			r.app.Timeout = time.Minute
			for range 44 {
				require.NoError(t, r.app.Put(r.newKey(first), string(make([]byte, 1<<20))))
			}
			expectStoppedAtTheLeeway(t, small, first.Arc.Arc)
			require.NoError(t, r.app.Put(r.newKey(other), "value"))

			small.SetCapacity(100 * smallBudget)
			r.Run(2 * time.Minute)
			require.Greater(t, bytesIn(small, txn.Ranges(first.Arc.Arc)...), 44<<20, "it catches up once it has room")
		})
	}
}
