package search

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Edits is lying coordinators against values that are hashed apart. The honest app races to write pages, each of which must not exist.
var Edits = &Game{
	Name: "edits", found: func(w *world, d dice) { foundReign(w, d, 2) }, finish: finishEdits, phrases: 4, lies: []time.Duration{3 * time.Second, time.Hour},
	moves: []move{
		{"race", race, 8}, {"send stubs", sendStubs, 4}, {"propose stubs", proposeStubs, 8}, {"govern", govern, 1}, {"withhold", withhold, 1}, {"pass", passRound, 1},
	},
}

var page = bytes.Repeat([]byte("page"), 200)

// pageKeys has a few in each arc.
func (w *world) pageKeys() (keys []string) {
	for _, name := range []string{"a", "b", "c"} {
		keys = append(keys, "{"+w.apps.accounts[0]+"}"+name, "{"+w.apps.accounts[1]+"}"+name)
	}
	return keys
}

// race has a client send two edits of one page, or of one in each arc. The liars may keep them for later.
func race(w *world, d dice) {
	keys := w.pageKeys()[2*d.IntN(3):][:pick(d, "arcs", 1, 2)]
	edit := client.Txn{Checks: []client.Check{{Key: keys[0], Version: new(uint64)}}}
	for _, key := range keys {
		edit.Ops = append(edit.Ops, client.Op{Kind: client.OpPut, Key: key, Value: page})
	}
	kept := pick(d, "the liars keep", 0, wire.StepVote, wire.StepResolve)
	w.note("the app edits %v twice, and the liars keep step %d", keys, kept)
	w.reception = func(_ *simring.Peer, _ host.Sender, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		return !ok || !slices.ContainsFunc(submit.Entries, func(e wire.Entry) bool { return e.Step == kept })
	}
	w.apps.honest.Go(edit)
	w.apps.honest.Go(edit)
	w.Run(4 * rtt)
}

// stubbed is the overheard steps of the latest edits, without their values.
func (w *world) stubbed() (entries []wire.Entry) {
	for _, submit := range heardOf[*wire.Submit](w) {
		for _, entry := range submit.Entries {
			for i := range entry.Signed.Txns {
				if only := txn.Only(&entry, i); only.Signed.Txns[0].Has(wire.HashedApart) && submit.Position>>63 == 0 {
					only.Signed.Txns = []wire.Txn{*only.Signed.Txns[0].Withholding()}
					entries = append(entries, only)
				}
			}
		}
	}
	return entries[max(len(entries)-4, 0):]
}

func sendStubs(w *world, _ dice) {
	w.note("a liar hands round the edits without their values")
	for _, entry := range w.stubbed() {
		w.send(w.liars[0], &wire.Submit{Cohort: w.latest().ID, Entries: []wire.Entry{entry}}, w.Peers...)
	}
	w.Run(rtt)
}

func proposeStubs(w *world, d dice) {
	step := pick(d, "step", wire.StepVote, wire.StepResolve)
	entries := slices.DeleteFunc(w.stubbed(), func(e wire.Entry) bool { return e.Step != step })
	w.note("%d of step %d are proposed without their values", len(entries), step)
	w.commitForged(entries)
}

func finishEdits(w *world, _ dice) {
	w.Run(unlockBound)
	for _, key := range w.pageKeys() {
		w.expectDone(unlockBound, func(_ *world, answered func()) {
			w.apps.honest.Client.Do(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: key}}}, callTimeout, func(reply client.Reply, err error) {
				if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.CodeUnavailable {
					return
				}
				if err != nil || reply.Results[0].Found && !bytes.Equal(reply.Results[0].Value, page) {
					w.fail(WrongAnswer, "%s is not what was written: %v", key, err)
				}
				answered()
			})
		})
	}
}
