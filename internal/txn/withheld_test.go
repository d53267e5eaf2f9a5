package txn_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Edits meet in two arcs, with resends, words, retractions, withdrawals, ttls and little room. Arc.Fill compares each
// coordinator's run of a block with its voters', who lack the values that it withheld.
func TestVotersRunEveryBlockAsItsCoordinatorDid(t *testing.T) {
	t.Parallel()
	verdicts := map[wire.Verdict]int{}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		a, b, _, _ := twoArcs(t)
		a.Become(a.Grant.Card.App, []uint64{0, 6000}[seed%2])
		arcs, pools := []testArc{a, b}, []*txn.Pool{txn.NewPool(), txn.NewPool()}
		nameIn := func(arc testArc) wire.Name { return arc.NameIn(arc.Context.Arc, random.IntN(3)) }
		var sent []locked
		heard := map[wire.Hash][]wire.Receipt{}
		for step := range 300 {
			if step%5 == 0 {
				edit := a.request()
				for _, arc := range []testArc{a, b, arcs[random.IntN(2)]}[random.IntN(3):] {
					op := put(nameIn(arc), megabyte[:200+random.IntN(3000)])
					op.Kind, op.TTL = []wire.OpKind{wire.OpPut, wire.OpPut, wire.OpAppend}[random.IntN(3)], wire.Time(random.IntN(2)*900)
					edit.Ops = append(edit.Ops, op)
				}
				if random.IntN(4) == 0 && len(sent) > 0 {
					earlier := sent[len(sent)-1]
					edit.ID, edit.Ops = earlier.ID, [][]wire.Op{edit.Ops, earlier.Ops}[random.IntN(2)]
				}
				sent = append(sent, lock(checking(edit, edit.Ops[0].Name, 0)))
			}
			i, edit := random.IntN(2), sent[max(len(sent)-1-random.IntN(3), 0)]
			arc := arcs[i]
			entry := []wire.Entry{
				arc.Vote(edit.Txn), arc.Vote(edit.Txn), edit.lastVote(arc), edit.showing(arc.Vote(edit.Txn), edit.secrets[0]),
				edit.retraction(), edit.resolution(), txn.Unsigned(wire.StepResolve, edit.Txn), txn.Unsigned(wire.StepProbe, edit.Txn),
				arc.Vote(txn.Withdrawal(edit.App, edit.ID, edit.Ops[0].Name, 0, edit.Deadline)),
			}[random.IntN(9)]
			entry.Evidence = slices.DeleteFunc(slices.Clone(heard[edit.Hash()]), func(wire.Receipt) bool { return random.IntN(2) == 0 })
			if arc.Admit(entry) == nil {
				require.NoError(t, pools[i].Add(entry, 0))
			}
			if random.IntN(2) == 0 {
				continue
			}
			a.Time, arc.Full = a.Time.Add(100*time.Millisecond), random.IntN(20) == 0
			b.Time = a.Time
			for _, receipt := range arc.Fill(pools[i], time.Duration(a.Time-txntest.Epoch)*time.Millisecond/100) {
				result := resultOf(receipt)
				heard[result.Ticket.Body] = append(heard[result.Ticket.Body], txn.Evidence(&receipt))
				verdicts[result.Verdict]++
			}
		}
	}
	for _, verdict := range []wire.Verdict{wire.VerdictCommitted, wire.VerdictYes, wire.VerdictCheckFailed, wire.VerdictRetry, wire.VerdictFull} {
		require.Greater(t, verdicts[verdict], 10, "verdict %d", verdict)
	}
}
