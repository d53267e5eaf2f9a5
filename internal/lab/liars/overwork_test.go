package liars_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// signsEdited reports whether any voter signs the next block with entries, once its coordinator has edited it.
func (w *world) signsEdited(edit func(*wire.Block)) (signed bool) {
	var round wire.Round
	w.Coordinator(0).Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && len(p.Block.Entries) > 0 && (round == wire.Round{} || round == p.Block.Round) {
			round = p.Block.Round
			return edited(p, edit)
		}
		return m
	})
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		ballot, ok := m.(*wire.Ballot)
		signed = signed || ok && ballot.Round == round
		return true
	})
	require.NoError(w.t, w.writer.Put("small", "v"))
	require.NotZero(w.t, round)
	return signed
}

func TestNoVoterSignsABlockThatWorksTooMuch(t *testing.T) {
	t.Parallel()
	for reads, signed := range map[int]bool{8: true, txn.MaxBatch: false} {
		w := servers(t, voters)
		var large wire.Txn
		w.writer.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if submit, ok := m.(*wire.Submit); ok && large.Ops == nil && submit.Entries[0].Step == wire.StepVote {
				large = submit.Entries[0].Signed.Txns[0]
			}
			return m
		})
		require.NoError(t, w.writer.Put("large", strings.Repeat("v", 1<<20)))
		w.Run(time.Second)
		txns := make([]wire.Txn, reads)
		for i := range txns {
			ops := []wire.Op{{Kind: wire.OpGet, Name: large.Ops[0].Name}, {Kind: wire.OpAdd, Name: large.Ops[0].Name}} // it fails, and so has no results
			txns[i] = wire.Txn{App: large.App, ID: wire.ID{byte(i)}, Deadline: large.Deadline, Ops: ops}
		}
		signer := sim.Scheme.Signer(w.writer.File.Signing)
		entry := wire.Entry{Step: wire.StepVote, Signed: txn.Sign(w.Peers[0].Trust, signer, &w.writer.File.Grant, txns...)}
		require.Equal(t, signed, w.signsEdited(func(b *wire.Block) { b.Entries = []wire.Entry{entry} }), reads)
	}
}

func TestNoVoterSignsABlockFromBeforeTheSettledTime(t *testing.T) {
	t.Parallel()
	for back, signed := range map[time.Duration]bool{time.Second: true, 20 * time.Second: false} {
		w := servers(t, voters)
		w.round()
		w.Run(10 * time.Second)
		require.Equal(t, signed, w.signsEdited(func(b *wire.Block) { b.Time = b.Time.Add(-back) }), back)
	}
}
