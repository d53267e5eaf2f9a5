package search

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// perjurer is the liars' own app, whose signers give false words.
type perjurer struct {
	*simring.App
	// results are the certified votes that it has had.
	results map[vote]*wire.Result
	// forbidden says what each attempt would gain if an arc applied it.
	forbidden []gain
	// torn are transfers whose parts it has sent with words.
	torn []wire.Txn
}

// vote names one half of the ring's vote on an attempt.
type vote struct {
	body wire.Hash
	half int
}

type gain struct {
	vote
	what string
}

func halfOf(p ring.Position) int { return int(p >> 63) }

func foundPerjurer(w *world) {
	file := w.Genesis.App("perjurer")
	file.Grant.Card.QuotaBytes, file.Grant.Card.WholeRing = greedyQuota, true
	file.Grant.Card = identity.Admit(w.Genesis.ID, w.Genesis.Admission, file.Grant.Card)
	p := &w.perjurer
	p.App, p.results = w.Connect(file, sim.HostConfig{}), map[vote]*wire.Result{}
	w.reflexes = append(w.reflexes, &reflex{until: math.MaxInt64, react: func(m overheard) bool {
		if receipt, ok := m.message.(*wire.Receipt); ok && m.to == p.Host && !w.lies(w.Peer(m.from.ID())) {
			for i := range receipt.Results {
				if r := &receipt.Results[i].Result; r.Verdict != wire.VerdictWait {
					p.results[vote{r.Ticket.Body, halfOf(r.Arc.Start)}] = r
				}
			}
		}
		return true
	}})
}

// signer is the app's own file, or one that it has made.
type signer struct {
	identity.Signer
	grant wire.Grant
}

func (p *perjurer) owner() signer { return signer{sim.Scheme.Signer(p.File.Signing), p.File.Grant} }

func (p *perjurer) device(w *world, card wire.Device) signer {
	s := signer{sim.Scheme.Signer(identity.Seed{2}), p.File.Grant}
	card.Key = s.Key()
	s.grant.Device = new(identity.AdmitDevice(w.Genesis.ID, p.owner().Signer, card))
	return s
}

// groupIn gives a new group in one half of the ring. group makes it from a number.
func (p *perjurer) groupIn(w *world, half int, group func(wire.ID) wire.ID) wire.ID {
	for {
		if id := group(w.apps.newID()); halfOf(wire.Name{Group: id}.Position(p.File.Grant.Card.App)) == half {
			return id
		}
	}
}

func plainGroup(id wire.ID) wire.ID { return id }

func accountGroup(id wire.ID) wire.ID { return txn.AccountGroup(1, wire.ShortIDOf(id[:])) }

func (p *perjurer) request(w *world, ops ...wire.Op) wire.Txn {
	now := wire.TimeOf(w.Now())
	return wire.Txn{App: p.File.Grant.Card.App, ID: w.apps.newID(), Born: now, Deadline: now.Add(txn.MaxLife / 2), Ops: ops}
}

func (p *perjurer) transfer(w *world, from int) wire.Txn {
	return p.request(w,
		wire.Op{Kind: wire.OpAdd, Name: wire.Name{Group: p.groupIn(w, from, plainGroup)}, Amount: -1},
		wire.Op{Kind: wire.OpAdd, Name: wire.Name{Group: p.groupIn(w, 1-from, plainGroup)}, Amount: 1})
}

// send gives a vote to every holder of one half of the ring, with a word if it has any secrets.
func (p *perjurer) send(w *world, by signer, t wire.Txn, half int, secrets []wire.ID) {
	signed := txn.Sign(w.Peers[0].Trust, by.Signer, &by.grant, t)
	if len(secrets) > 0 {
		signed.Words = []wire.Word{{Body: t.Hash(), Secrets: secrets}}
	}
	submit := &wire.Submit{Position: ring.Position(half) << 63, Insists: true, Entries: []wire.Entry{{Step: wire.StepVote, Signed: signed}}}
	for _, peer := range w.Peers {
		p.Process().Send(peer.Addr(), submit)
	}
	w.Run(4 * beat)
}

// someOf is mostly the secrets of all positions, and otherwise some of those or the one that takes the attempt back.
func someOf(d dice, secrets []wire.ID) []wire.ID {
	return usually(d, "secrets in the word", secrets[1:], secrets[1:], secrets[1:2], secrets[2:], secrets[:1], secrets)
}

// perjure has a signer ask one arc, on a false word, for something that it could not get by sending that part alone.
func perjure(w *world, d dice) {
	p, half := &w.perjurer, pick(d, "arc that is lied to", 0, 1)
	by, t := p.owner(), p.transfer(w, 1-half)
	what := pick(d, "perjury", "a loan that nobody gave", "a payment that nobody made", "a far deadline", "a write by a reader", "a write to another group")
	switch what {
	case "a loan that nobody gave":
		t.Ops = txn.Lend(t.Ops[0].Name.Group, t.Ops[1].Name.Group, txn.WholeQuota/8)
	case "a payment that nobody made":
		by, t = p.payment(w, half)
	case "a far deadline":
		t.Deadline = t.Deadline.Add(24 * time.Hour)
	case "a write by a reader":
		by = p.device(w, wire.Device{ReadOnly: true, Snapshots: true})
	case "a write to another group":
		by = p.device(w, wire.Device{Groups: []wire.ID{t.Ops[0].Name.Group}})
	}
	w.note("a signer's false word asks arc %d for %s", half, what)
	secrets := lockAll(&t)
	p.forbidden = append(p.forbidden, gain{vote{t.Hash(), half}, what})
	p.send(w, by, t, half, someOf(d, secrets))
}

// payment is from a member that has no account, to one that the owner opens in a half of the ring.
func (p *perjurer) payment(w *world, half int) (signer, wire.Txn) {
	from, to := p.groupIn(w, 1-half, accountGroup), p.groupIn(w, half, accountGroup)
	funds := func(account wire.ID) wire.Name { return txn.RecordName(account, txn.RecordFunds, 0) }
	p.send(w, p.owner(), p.request(w, wire.Op{Kind: wire.OpAdd, Name: funds(to)}), half, nil)
	_, payer := txn.AccountOf(from)
	_, payee := txn.AccountOf(to)
	by := p.device(w, wire.Device{Member: payer})
	entry := txn.Payment{Byline: txn.Byline{Author: payer}, To: payee, Amount: 1, Pass: by.grant.Acting().Pass}
	t := p.request(w,
		wire.Op{Kind: wire.OpAdd, Name: funds(from), Amount: -1, Min: new(int64)}, wire.Op{Kind: wire.OpAdd, Name: funds(to), Amount: 1},
		wire.Op{Kind: wire.OpInsert, Name: txn.RecordName(from, txn.RecordHistory, 0), Value: entry.Encode()},
		wire.Op{Kind: wire.OpInsert, Name: txn.RecordName(to, txn.RecordHistory, 0), Value: entry.Encode()})
	t.ID, t.Acting, t.Checks = txn.OwnID(&by.grant, t.ID), by.grant.Acting(), []wire.Check{{Kind: wire.CheckExists, Name: funds(to)}}
	return by, t
}

// tear sends a transfer's parts apart, with or without words, in the hope of final yeses to one that did not all apply.
func tear(w *world, d dice) {
	p, first := &w.perjurer, pick(d, "arc that is asked first", 0, 1)
	t := p.transfer(w, pick(d, "arc that pays", 0, 1))
	if d.IntN(3) == 0 {
		t.Ops[0].Min = new(int64)
	}
	secrets := lockAll(&t)
	p.torn = append(p.torn, t)
	for _, half := range []int{first, 1 - first, first}[:1+d.IntN(3)] {
		word := anyOf(d, [][]wire.ID{nil, someOf(d, secrets)})
		w.note("a part of the liars' transfer goes to arc %d, with the secrets %v", half, word)
		p.send(w, p.owner(), t, half, word)
		w.Run(anyOf(d, []time.Duration{0, 0, 3 * time.Second}))
	}
}

func (w *world) judgePerjuries() {
	p := &w.perjurer
	said := func(v vote) wire.Verdict {
		if r := p.results[v]; r != nil {
			return r.Verdict
		}
		return 0
	}
	for _, g := range p.forbidden {
		if said(g.vote) == wire.VerdictCommitted {
			w.fail(Perjured, "it got %s", g.what)
		}
	}
	for _, t := range p.torn {
		if !txn.IsFinalYes(&t, said(vote{t.Hash(), 0})) || !txn.IsFinalYes(&t, said(vote{t.Hash(), 1})) {
			continue
		}
		for _, op := range t.Ops {
			if balance, ok := p.read(w, op.Name); ok && balance != op.Amount {
				w.fail(Torn, "both arcs gave a final yes to an add of %d, which left %d", op.Amount, balance)
			}
		}
	}
}

// read gets a counter, or fails the run.
func (p *perjurer) read(w *world, name wire.Name) (balance int64, ok bool) {
	half := halfOf(name.Position(p.File.Grant.Card.App))
	for began := w.Elapsed(); w.Elapsed()-began < unlockBound; {
		t := p.request(w, wire.Op{Kind: wire.OpGet, Name: name})
		p.send(w, p.owner(), t, half, nil)
		w.Run(callTimeout)
		if r := p.results[vote{t.Hash(), half}]; r != nil && r.Verdict == wire.VerdictRead {
			return r.Ops[0].Number, true
		}
	}
	w.fail(Stopped, "a key that had a yes could not be read in %v", unlockBound)
	return 0, false
}
