package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// revokeApp adds a checkpoint, and tells the peers that are up.
func revokeApp(r *simring.Ring, via *simring.App, app *client.App, serial uint64) {
	charter := r.Genesis.Founding.Charter.Charter
	charter.Serial, charter.Revoked = serial, []wire.Key{app.Grant.Card.Key}
	for _, p := range r.Peers {
		via.Process().Send(p.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{r.Genesis.Sign(charter)}})
	}
	r.Run(5 * time.Second)
}

// The voter learns of two checkpoints and restarts before any block reaches it. The arc then needs its vote.
func TestAVoterPastItsRoomRunsTheBlocksOfAnAppThatWasRevokedSince(t *testing.T) {
	t.Parallel()
	r := newLopsidedRing(t, 1, 4, 2)
	small, other := r.Peers[0], r.NewApp("other")
	r.limit(small)
	small.Kill()
	r.grow(88, 0)
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, chain := m.(*wire.Chain)
		return !chain || to != small.Host
	})
	small.Restart()
	revokeApp(r.Ring, other, r.app.File, 1)
	revokeApp(r.Ring, other, r.app.File, 2)
	require.EqualValues(t, 2, small.Trust.Charter().Serial, "set-up: it has the checkpoints")
	small.Restart()
	r.Filter(nil)
	r.Run(time.Minute)
	r.Peers[1].Kill()
	r.app = other
	require.NoError(t, other.Put(r.newKey(r.Genesis.Founding.Cohorts[0]), "v"))
}

// The colluders sign twice the budget with an app's key, over an hour after it was revoked. Another checkpoint is new.
func TestACapturedArcCannotPassItsRoomWithARevokedKey(t *testing.T) {
	t.Parallel()
	r := smallCapturedRing(t)
	stolen := r.Genesis.App("stolen")
	revokeApp(r.Ring, r.app, stolen, 1)
	r.Run(61 * time.Minute)
	r.enlist()
	revokeApp(r.Ring, r.app, stolen, 2)
	trust := r.holders[0].Trust
	for i := range 200 {
		junk := r.madeUpFor(stolen.Grant.Card.App, i, wire.Op{Kind: wire.OpPut, Value: make([]byte, 40e3)})
		junk.Signed = txn.Sign(trust, trust.Signer(stolen.Signing), &stolen.Grant, junk.Signed.Txns...)
		r.commitEntries(junk)
	}
	r.expectRoomLeft()
}

// madeUpFor is madeUp in an app's name.
func (r *capturedRing) madeUpFor(app wire.ID, serial int, op wire.Op) wire.Entry {
	entry := r.madeUp(serial, op)
	t := &entry.Signed.Txns[0]
	for t.App = app; !r.own.Arc.Contains(t.Ops[0].Name.Position(app)); {
		t.Ops[0].Name.Group[3]++
	}
	return entry
}
