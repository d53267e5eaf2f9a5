package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Quotas is Agreement, after a change of council has missed the honest app's quota. All the honest voters have that, or too few to vouch for it.
var Quotas = &Game{
	Name: "quotas", found: foundQuotas, finish: finishAgreement, phrases: 8, lies: Agreement.lies,
	moves: slices.Concat(Agreement.moves, []move{{"disown", disown, 20}, {"misquote", misquote, 20}}),
}

const (
	overtakenQuota = 50 << 20
	// quotaBinds is how long a former quota may last.
	quotaBinds = 90 * time.Second
)

func foundQuotas(w *world, d dice) {
	foundCohort(w, d)
	quota, change := *w.honest[0].Trust.Charter(), *w.honest[0].Trust.Charter()
	quota.Serial, quota.Clauses, change.Serial = 1, w.quotaClauses(overtakenQuota), 100
	heir := wire.Steward{Root: w.Genesis.Scheme.Signer(w.NewSeed()).Key()}
	identity.ChangeCouncil(&change, wire.Council{Threshold: 2, Stewards: append([]wire.Steward{heir}, change.Council.Stewards...)})
	have := w.Peers
	if voters := w.seated(w.latest().Cohort, w.honest); d.IntN(2) == 0 {
		have = voters[d.IntN(2):][:w.latest().Faults()]
	}
	for _, p := range w.Peers {
		chain := []wire.SignedCharter{w.Genesis.Sign(quota), w.Genesis.Sign(change)}
		if !slices.Contains(have, p) {
			chain = chain[1:]
		}
		if err := p.Trust.AdoptAll(chain); err != nil {
			panic(err) // the council has signed both
		}
	}
	w.note("%v have a quota that a change of council missed", have)
	w.Run(2 * quotaBinds)
}

func (w *world) quotaClauses(quota uint64) []wire.Clause {
	return []wire.Clause{{Kind: wire.ClauseQuota, IDs: []wire.ID{w.apps.honest.File.Grant.Card.App}, Number: quota, Serial: 1}}
}

func someQuota(d dice) uint64 { return usually[uint64](d, "quota", 0, 1, overtakenQuota, wire.NoQuota) }

// disown has the liars say, as often as they like, that they go by any quota.
func disown(w *world, d dice) {
	have, quota := w.liars[0].Trust.Digests(), someQuota(d)
	answer := &wire.CheckpointSwap{Answer: true, Have: []wire.Hash{have[0], have[len(have)-1]}}
	if quota != 0 {
		answer.Have = append(answer.Have, wire.Hash{1})
		answer.Chain = []wire.SignedCharter{{Charter: wire.Charter{Serial: 1, Clauses: w.quotaClauses(quota)}}}
	}
	w.note("the liars say that the app's quota is %d", quota)
	for range 1 + d.IntN(3) {
		for _, liar := range w.liars {
			w.send(liar, answer, w.honest...)
		}
	}
	w.Run(beat)
}

// misquote proposes the app's next add with any quota. One that no honest voter has must not be certified.
func misquote(w *world, d dice) {
	w.renewFor(w.honest, true)
	e := w.latest()
	term, ok := e.ownTerm(w, 0)
	if !ok {
		return
	}
	proof, _ := e.termProof(w, term)
	cert, quota, app := e.high, someQuota(d), w.apps.honest.File.Grant.Card.App
	for i := range 2 {
		p := &wire.Proposal{Cohort: e.ID, Block: child(w, term, e.blockOf(cert)), Certified: cert, Term: proof}
		if i == 1 {
			w.apps.add(w, func() {})
			w.Run(beat)
			submits := heardOf[*wire.Submit](w)
			entry := submits[len(submits)-1].Entries[0]
			if entry.Step != wire.StepVote || entry.Signed.Grant.Card.App != app {
				return
			}
			entry.Signed.Grant.Quota = quota
			p.Block.Entries = []wire.Entry{entry}
			w.note("the app's quota is given as %d", quota)
		}
		if cert = e.offer(w, p, w.honest); cert == nil {
			return
		}
	}
	for _, p := range w.honest {
		if p.Trust.QuotaOf(app) == quota {
			return
		}
	}
	w.fail(WrongQuota, "%d was certified", quota)
}
