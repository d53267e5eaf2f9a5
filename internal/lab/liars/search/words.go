package search

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Words is lying coordinators and lying signers, against the signer's word. The honest app's customers pay into a busy
// account in the liars' arc, and some of them cannot afford to.
var Words = &Game{
	Name: "words", found: foundShop, finish: finishWords, phrases: 4, lies: []time.Duration{3 * time.Second, time.Hour},
	moves: []move{
		{"rush", rush, 8}, {"forge words", forgeWords, 6}, {"propose a forged word", proposeForgery, 4}, {"withhold words", withholdWords, 2},
		{"hasten", hasten, 6}, {"perjure", perjure, 6}, {"tear", tear, 4}, {"govern", govern, 1}, {"withhold", withhold, 1}, {"pass", passRound, 1},
	},
}

const (
	customers = 8
	// A rush is long and dense enough for the busy account to go last, on its payers' word.
	rushPayments, rushGap = 60, 5 * time.Millisecond
	savings               = 1000
)

// shop is the honest app's accounts, of which the first is the busy one.
type shop struct{ accounts []string }

func foundShop(w *world, d dice) {
	foundReign(w, d, 2)
	w.shop.accounts = []string{w.apps.accounts[0]}
	var deposits []client.Op
	for i := 0; len(deposits) < customers; i++ {
		if key := fmt.Sprint("customer", i); w.apps.honest.Position(key)>>63 == 1 {
			w.shop.accounts, deposits = append(w.shop.accounts, key), append(deposits, client.Op{Kind: client.OpAdd, Key: key, Amount: savings})
		}
	}
	if _, err := w.apps.honest.Do(deposits...); err != nil {
		panic(err) // nobody has lied yet
	}
	foundPerjurer(w)
}

// rush has a client send many payments at once, and perhaps die among them.
func rush(w *world, d dice) {
	phone, lives := w.NewApp("honest"), pick(d, "client lives", time.Second, time.Second, rushPayments*rushGap)
	_, _ = phone.Do(w.apps.transfer(0)...) // it learns the way, if the liars let it
	w.note("a client begins %d payments, and dies after %v", rushPayments, lives)
	for i := range rushPayments {
		amount := anyOf(d, []int64{1, 1, 1, 2 * savings})
		phone.Go(client.Txn{Ops: []client.Op{
			{Kind: client.OpAdd, Key: w.shop.accounts[1+i%customers], Amount: -amount, Min: new(int64)},
			{Kind: client.OpAdd, Key: w.shop.accounts[0], Amount: amount},
		}})
		w.Run(rushGap)
	}
	w.Run(lives - rushPayments*rushGap)
	phone.PowerOff()
}

// forgery says how an overheard vote is changed.
type forgery string

const (
	guessedWord  forgery = "its locks for secrets"
	graftedWord  forgery = "another request's secrets"
	relockedWord forgery = "the liars' own locks"
	strippedWord forgery = "its word taken off"
	replayedWord forgery = "no change"
)

func someForgery(d dice) forgery {
	return pick(d, "forgery", guessedWord, guessedWord, relockedWord, graftedWord, graftedWord, strippedWord, replayedWord)
}

// of uses only what has been overheard, such as some secrets.
func (f forgery) of(entry wire.Entry, secrets []wire.ID) wire.Entry {
	signed := &entry.Signed
	if f == replayedWord {
		return entry
	}
	signed.Txns, signed.Words = slices.Clone(signed.Txns), nil
	for i := 0; f != strippedWord && i < len(signed.Txns); i++ {
		switch t := &signed.Txns[i]; f {
		case guessedWord:
			secrets = t.Hashlocks[min(len(t.Hashlocks), 1):]
		case relockedWord:
			secrets = lockAll(t)[1:]
		}
		signed.Words = append(signed.Words, wire.Word{Body: signed.Txns[i].Hash(), Secrets: secrets})
	}
	return entry
}

// lockAll gives an attempt hash locks, and returns their secrets.
func lockAll(t *wire.Txn) (secrets []wire.ID) {
	for i := range 1 + len(txn.Positions(t)) {
		secrets = append(secrets, wire.ID{byte(i)})
	}
	t.Hashlocks = txn.Hashlocks(secrets)
	return secrets
}

func (w *world) isHonestVote(entry *wire.Entry) bool {
	return entry.Step == wire.StepVote && entry.Signed.Grant.Card.App == w.apps.honest.File.Grant.Card.App && len(txn.Positions(&entry.Signed.Txns[0])) > 1
}

// forgeWords has a liar hand a forgery of each of the honest app's votes to every peer, at once or much later.
func forgeWords(w *world, d dice) {
	how, after := someForgery(d), usually(d, "forged after", 0, rtt, 4*time.Second)
	var word []wire.ID
	w.forAWhile(d, reflex{react: func(m overheard) bool {
		submit, ok := m.message.(*wire.Submit)
		if !ok || w.Peer(m.from.ID()) != nil {
			return true
		}
		for _, entry := range submit.Entries {
			if len(entry.Signed.Words) > 0 {
				word = entry.Signed.Words[0].Secrets
			}
			if w.isHonestVote(&entry) {
				forged := &wire.Submit{Position: submit.Position, Cohort: submit.Cohort, Entries: []wire.Entry{how.of(entry, word)}}
				w.After(after, func() { w.send(w.liars[0], forged, w.Peers...) })
			}
		}
		return true
	}}, "each vote is handed round after %v, with %s", after, how)
}

// proposeForgery has a lying coordinator put forgeries of the last votes in a block, and commit that.
func proposeForgery(w *world, d dice) {
	how := someForgery(d)
	var votes []wire.Entry
	var word []wire.ID
	for _, submit := range heardOf[*wire.Submit](w) {
		for _, entry := range submit.Entries {
			if w.isHonestVote(&entry) {
				if votes = append(votes, entry); len(entry.Signed.Words) > 0 {
					word = entry.Signed.Words[0].Secrets
				}
			}
		}
	}
	votes = votes[max(len(votes)-rushPayments, 0):]
	for i := range votes {
		votes[i] = how.of(votes[i], word)
	}
	w.note("%d votes are proposed with %s", len(votes), how)
	w.commitForged(votes)
}

// commitForged has a lying coordinator put entries in a block, and commit that if the voters let it.
func (w *world) commitForged(forged []wire.Entry) {
	defer func(muted bool) { w.muted = muted }(w.muted)
	w.muted = true
	w.renewFor(w.honest, true)
	e := w.latest()
	term, ok := e.ownTerm(w, 0)
	if !ok {
		return
	}
	proof, _ := e.termProof(w, term)
	cert := e.high
	for _, entries := range [][]wire.Entry{nil, forged, nil, nil} {
		p := &wire.Proposal{Cohort: e.ID, Block: child(w, term, e.blockOf(cert)), Certified: cert, Term: proof}
		p.Block.Entries = entries
		if cert = e.offer(w, p, w.honest); cert == nil {
			return
		}
	}
}

// hasten keeps one arc's answers from a client, which then takes its payments back in the other. A liar shows the first what the other voted.
func hasten(w *world, d dice) {
	step, after := pick(d, "step", wire.StepProbe, wire.StepResolve, wire.StepResolve), anyOf(d, []time.Duration{0, time.Second, 1500 * time.Millisecond})
	phone, requests, unheard := w.NewApp("honest"), map[wire.Hash]wire.Txn{}, pick(d, "arc that the client does not hear", 0, 1)
	_, _ = phone.Do(w.apps.transfer(0)...) // it learns the way, if the liars let it
	w.Run(4 * rtt)
	w.note("a client hears nothing from arc %d, which is shown each other vote after %v, in step %d", unheard, after, step)
	const lasts = 3 * time.Second
	w.reflexes = append(w.reflexes, &reflex{until: w.Elapsed() + lasts, react: func(m overheard) bool {
		if submit, ok := m.message.(*wire.Submit); ok && m.from == phone.Host {
			for _, entry := range submit.Entries {
				for _, t := range entry.Signed.Txns {
					requests[t.Hash()] = t
				}
			}
		}
		receipt, ok := m.message.(*wire.Receipt)
		if !ok || m.to != phone.Host || len(receipt.Results) == 0 {
			return true
		}
		heard := halfOf(receipt.Results[0].Result.Arc.Start) != unheard
		if t, known := requests[receipt.Results[0].Result.Ticket.Body]; known && heard {
			shown := &wire.Submit{Position: ring.Position(unheard) << 63, Entries: []wire.Entry{txn.Unsigned(step, t, txn.Evidence(receipt))}}
			w.After(after, func() { w.send(w.liars[0], shown, w.Peers...) })
		}
		return heard
	}})
	phone.Go(client.Txn{Ops: []client.Op{
		{Kind: client.OpAdd, Key: w.shop.accounts[1], Amount: -1}, {Kind: client.OpAdd, Key: w.shop.accounts[0], Amount: 1},
	}})
	w.Run(lasts)
}

// withholdWords has the liars' peers ignore whatever brings a word.
func withholdWords(w *world, _ dice) {
	w.note("the liars ignore words")
	w.reception = func(_ *simring.Peer, _ host.Sender, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		return !ok || !slices.ContainsFunc(submit.Entries, func(e wire.Entry) bool { return len(e.Signed.Words) > 0 })
	}
}

// finishWords reads the accounts one at a time, once every deadline has passed.
func finishWords(w *world, _ dice) {
	w.Run(unlockBound)
	var sum int64
	for _, key := range w.shop.accounts {
		var balance int64
		w.expectDone(unlockBound, w.apps.readBalance(key, &balance))
		sum += balance
	}
	if sum != customers*savings {
		w.fail(Torn, "the accounts hold %d, and began with %d", sum, customers*savings)
	}
	w.judgePerjuries()
}
