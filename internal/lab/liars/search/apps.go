package search

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	callTimeout = 5 * time.Second
	// greedyQuota has room for one value of the greatest size, and little more.
	greedyQuota = 3 << 19
)

// apps are an honest app, which adds 1 to a counter and reads it, and the liars' own.
type apps struct {
	honest *simring.App
	// counter lies in the first arc. accounts has a key in each half of the ring.
	counter  string
	accounts [2]string
	// begun and saved count the adds, and least is the highest count that any answer has shown.
	begun, saved, least int64
	// query reads the counter.
	query wire.Query
	lease lease
	runs  runs

	greedy     *simring.App
	largeBytes int
	ids        uint64
}

func (w *world) startApps() {
	a := &w.apps
	a.honest = w.NewApp("honest")
	for i := 0; a.accounts[0] == "" || a.accounts[1] == ""; i++ {
		key := fmt.Sprint("account", i)
		a.accounts[a.honest.Position(key)>>63] = key
	}
	if a.counter = "count"; w.arcs > 1 {
		a.counter = "{" + a.accounts[0] + "}count"
	}
	a.add(w, func() {})
	w.RunUntil(callTimeout, func() bool { return a.saved > 0 })
	a.read(w, func() {})
	w.Run(beat)
	a.query = heardOf[*wire.Read](w)[0].Queries[0]
}

func (a *apps) newID() (id wire.ID) {
	a.ids++
	binary.BigEndian.PutUint64(id[:], a.ids)
	return id
}

func (a *apps) afford(bytes int) bool { return a.largeBytes+bytes <= maxLargeBytes }

func (a *apps) add(w *world, answered func()) {
	a.begun++
	a.call(w, client.Op{Kind: client.OpAdd, Key: a.counter, Amount: 1}, a.least+1, func() {
		a.saved++
		answered()
	})
}

func (a *apps) put(_ *world, answered func()) {
	op := client.Op{Kind: client.OpPut, Key: a.counter + "'s neighbour", Value: []byte("value")}
	a.honest.Client.Do(client.Txn{Ops: []client.Op{op}}, callTimeout, func(_ client.Reply, err error) {
		if err == nil {
			answered()
		}
	})
}

func (a *apps) transfer(amount int64) []client.Op {
	return []client.Op{{Kind: client.OpAdd, Key: a.accounts[0], Amount: -amount}, {Kind: client.OpAdd, Key: a.accounts[1], Amount: amount}}
}

func (a *apps) read(w *world, answered func()) {
	a.call(w, client.Op{Kind: client.OpGet, Key: a.counter}, a.least, answered)
}

// call checks an answer against those that came before its request began.
func (a *apps) call(w *world, op client.Op, least int64, answered func()) {
	a.honest.Client.Do(client.Txn{Ops: []client.Op{op}}, callTimeout, func(reply client.Reply, err error) {
		if err != nil {
			return
		}
		count := reply.Results[0].Number
		if count < least || count > a.begun {
			w.fail(WrongAnswer, "%s gave %d, and must give %d to %d", op.Kind, count, least, a.begun)
		}
		answered()
		a.least = max(a.least, count, a.saved)
	})
}

// ask has the honest app begin a request.
func ask(w *world, d dice) {
	if pick(d, "the app writes", true, true, false) {
		w.note("the app adds")
		w.apps.add(w, func() {})
	} else {
		w.note("the app reads")
		w.apps.read(w, func() {})
	}
	w.Run(beat)
}

// burden has the liars' app, or a device of it, send a valid batch that is at some of the limits.
func burden(w *world, d dice) {
	a := &w.apps
	if a.greedy == nil {
		file := w.Genesis.App("greedy")
		file.Grant.Card.QuotaBytes, file.Grant.Card.WholeRing = greedyQuota, true
		file.Grant.Card = identity.Admit(w.Genesis.ID, w.Genesis.Admission, file.Grant.Card)
		a.greedy = w.Connect(file, sim.HostConfig{})
	}
	signer, grant := sim.Scheme.Signer(a.greedy.File.Signing), a.greedy.File.Grant
	body := costlyTxn(d, grant.Card.App, wire.TimeOf(w.Now()))
	if pick(d, "as a device", false, true) {
		device := sim.Scheme.Signer(identity.Seed{1})
		card := wire.Device{Key: device.Key(), ReadOnly: !txn.Writes(&body), Groups: make([]wire.ID, txn.MaxDeviceGroups)}
		signer, grant.Device = device, new(identity.AdmitDevice(w.Genesis.ID, signer, card))
	}
	batch, oneID := make([]wire.Txn, min(pick(d, "batch", 1, txn.MaxBatch), max(txn.MaxValueBytes/body.Msgsize(), 1))), pick(d, "one id", false, true)
	for i := range batch {
		batch[i], batch[i].Attempt = body, uint32(a.ids)+uint32(i)
		if !oneID {
			batch[i].ID = a.newID()
		}
	}
	e := w.latest()
	submit := &wire.Submit{Cohort: e.ID, Entries: []wire.Entry{{Step: wire.StepVote, Signed: txn.Sign(w.Peers[0].Trust, signer, &grant, batch...)}}}
	// What it reads costs the run as much as what it sends.
	if cost := submit.Msgsize() + maxLargeBytes/8; a.afford(cost) {
		a.largeBytes += cost
		w.note("the liars' app sends %d transactions of %d checks and %d ops, in %d bytes", len(batch), len(body.Checks), len(body.Ops), submit.Msgsize())
		a.greedy.Process().SendBulk(e.leader(w, e.term).Addr(), submit)
		w.Run(4 * beat)
	}
}

// costlyTxn does one thing many times, to one key or to many, all in one group.
func costlyTxn(d dice, app wire.ID, now wire.Time) wire.Txn {
	t := wire.Txn{App: app, Born: now, Deadline: now.Add(txn.MaxLife / 2)}
	const check = wire.OpKind(0)
	kind := pick(d, "op", check, wire.OpGet, wire.OpPut, wire.OpPut, wire.OpAppend, wire.OpAdd, wire.OpDelete)
	count, keys := pick(d, "ops", 1, txn.MaxKeys, txn.MaxOps), pick(d, "keys", 1, txn.MaxKeys)
	first, size := d.IntN(2)*d.IntN(256), pick(d, "value size", 1, len(zeros))
	for i := range count {
		op := wire.Op{Kind: kind, Name: wire.Name{Key: wire.ID{1, byte(first), byte(i % keys)}}}
		switch kind {
		case check:
			t.Checks = append(t.Checks[:min(i, txn.MaxKeys-1)], wire.Check{Kind: wire.CheckExists, Name: op.Name})
			continue
		case wire.OpPut, wire.OpAppend:
			op.Label, op.Value = zeros[:txn.MaxLabelBytes], zeros[:max(size/count, 1)]
		case wire.OpAdd:
			op.Label, op.Amount = zeros[:txn.MaxLabelBytes], 1
		}
		t.Ops = append(t.Ops, op)
	}
	return t
}
