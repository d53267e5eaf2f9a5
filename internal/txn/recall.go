package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Asking an arc for its vote takes the whole transaction, which may be megabytes. A recall is a probe
// that names the attempt by its hash instead. It gets a yes that the arc holds already, and nothing else.

// Recall asks the arc that holds one of a write's keys whether it has said yes to that attempt.
func Recall(t *wire.Txn, body wire.Hash, name wire.Name) wire.Entry {
	return Unsigned(wire.StepProbe, wire.Txn{App: t.App, ID: t.ID, Ops: []wire.Op{{Kind: wire.OpGet, Name: name, Label: body[:]}}})
}

func isRecall(entry *wire.Entry, t *wire.Txn) bool {
	return entry.Step == wire.StepProbe && t.Deadline == 0 && len(t.Checks) == 0 && len(t.Ops) == 1 &&
		t.Ops[0].Kind == wire.OpGet && len(t.Ops[0].Label) == len(wire.Hash{})
}

// recall needs only one position's memo, since an arc says yes for all of its keys at once.
func (b *block) recall(t *wire.Txn) {
	op := &t.Ops[0]
	m := memo{key: spaceMemo.key(op.Name.Position(t.App), t.App, t.ID)}
	b.loadMemo(&m)
	verdict, _ := m.vote()
	if b.result.Verdict = wire.VerdictWait; verdict.Yes() && m.Body == wire.Hash(op.Label) {
		b.result.Verdict, b.result.Detail = verdict, string(op.Label)
	}
}

// isAbout reports whether a result is of an attempt, or of its recall.
func isAbout(result *wire.Result, body *wire.Hash) bool {
	return result.Ticket.Body == *body || isRecalled(result) && result.Detail == string(body[:])
}

func isRecalled(result *wire.Result) bool { return result.Verdict.Yes() && result.Detail != "" }

// citesRecall reports whether an entry's evidence must not be pooled. A recalled yes names two
// transactions, and a lying arc may pick both.
func citesRecall(entry *wire.Entry) bool {
	return slices.ContainsFunc(entry.Evidence, func(receipt wire.Receipt) bool {
		return slices.ContainsFunc(receipt.Results, func(p wire.Proven) bool { return isRecalled(&p.Result) })
	})
}
