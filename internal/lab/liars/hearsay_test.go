package liars_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// unsignedResolutions is a batch of attempts that the app never signed, with a deadline a century away.
// Each has a key in both arcs, and both a yes and a no from the captured one.
func unsignedResolutions(r *capturedRing, app wire.ID, batch int) wire.Entry {
	var ops [2]wire.Op
	for i := range byte(64) {
		op := wire.Op{Kind: wire.OpDelete, Name: wire.Name{Group: wire.ID{i}}}
		if r.captured.Arc.Contains(op.Name.Position(app)) {
			ops[0] = op
		} else {
			ops[1] = op
		}
	}
	entry, receipt := wire.Entry{Step: wire.StepResolve}, wire.Receipt{}
	var leaves []wire.Hash
	for i := range txn.MaxBatch {
		attempt := wire.Txn{App: app, Deadline: wire.TimeOf(r.Now()).Add(100 * 365 * 24 * time.Hour), Ops: ops[:]}
		binary.BigEndian.PutUint64(attempt.ID[:], uint64(batch*txn.MaxBatch+i))
		entry.Signed.Txns = append(entry.Signed.Txns, attempt)
		for _, verdict := range []wire.Verdict{wire.VerdictYes, wire.VerdictRetry} {
			result := (&wire.Result{Ticket: wire.Ticket{Body: attempt.Hash(), Step: wire.StepVote}, Arc: r.captured.Arc, Verdict: verdict}).Bare()
			receipt.Results, leaves = append(receipt.Results, wire.Proven{Result: result, Index: uint32(len(leaves))}), append(leaves, result.BareHash())
		}
	}
	tree := merkle.New(leaves)
	for i := range receipt.Results {
		receipt.Results[i].Path = tree.Path(i)
	}
	receipt.Cert = r.certify(&r.own.Cohort, uint64(2000+batch), wire.Commit{Results: tree.Root(), ResultCount: uint32(len(leaves))})
	entry.Evidence = []wire.Receipt{receipt}
	return entry
}

// The app has 1 MiB of quota and one small key, and sends the captured arc nothing.
func TestACapturedArcCannotUseUpAnAppsRoomInAnother(t *testing.T) {
	t.Parallel()
	for name, colluders := range map[string]int{"control with f colluders": 1, "f + 1 colluders": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newCapturedRing(t, 1, 16, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, colluders)
			file := r.Genesis.App("club")
			file.Grant.Card.QuotaBytes, file.Grant.Card.WholeRing = 1<<20, true
			file.Grant.Card = identity.Admit(r.Genesis.ID, r.Genesis.Admission, file.Grant.Card)
			club, key := r.Connect(file, sim.HostConfig{}), "k"
			for !r.other.Arc.Contains(club.Position(key)) {
				key += "k"
			}
			require.NoError(t, club.Put(key, "before"))

			r.capture()
			at := r.other.Arc.Start
			for batch := range 900 {
				r.speaker.peer.Process().Send(r.Coordinator(at).Addr(), &wire.Submit{
					Position: at, Cohort: r.Arc(at).Cohort, Entries: []wire.Entry{unsignedResolutions(r, file.Grant.Card.App, batch)}, Lineages: []wire.Lineage{*r.proof},
				})
				r.Run(100 * time.Millisecond)
			}
			for _, wait := range []time.Duration{time.Minute, 4 * time.Hour} {
				r.Run(wait)
				for range 50 { // so that sweeps can run
					require.NoError(t, r.app.Put(r.far+"{"+r.far+"}", "x"))
					_ = club.Put(key, "after")
				}
				assert.NoError(t, club.Put(key, "after"), "after %v more", wait)
			}
		})
	}
}
