package search

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Reign and TwoArcs are lying coordinators that keep at it, on a sound network. Whatever they do costs
// a few failovers, and then no more.
var (
	Reign = &Game{
		Name: "reign", found: func(w *world, d dice) { foundReign(w, d, 1) }, finish: finishReign, moves: reignMoves,
		phrases: 3, lies: []time.Duration{time.Hour},
	}
	TwoArcs = &Game{
		Name: "two-arcs", found: func(w *world, d dice) { foundReign(w, d, 2) }, finish: finishTransfers,
		moves:   append([]move{{"abandon", abandon, 12}, {"withhold requests", withhold, 6}}, reignMoves...),
		phrases: 4, lies: []time.Duration{time.Hour},
	}
)

var reignMoves = []move{
	{"govern", govern, 6}, {"hoard", hoard, 1}, {"relay", relayFiller, 2}, {"script", script, 2}, {"censor", censor, 2},
	{"pass", passRound, 1}, {"withhold", withhold, 1}, {"garble", garble, 1}, {"idle", idle, 1},
}

// foundReign corrupts the first coordinators of the first arc. They may have seats in the other too.
func foundReign(w *world, d dice, arcs uint) {
	voters := anyOf(d, []int{4, 4, 7})
	w.arcs = arcs
	w.foundRing(voters, 1, simring.Servers(voters+int(arcs)))
	first := w.epochs[0]
	w.corrupt(w.seated(first.Cohort, w.Peers)[:anyOf(d, []int{1, first.Faults()})]...)
	w.note("the voters are %v, and %v lie", w.seated(first.Cohort, w.Peers), w.liars)
	w.Run(anyOf(d, []time.Duration{time.Second, 5 * time.Minute, 5 * time.Minute}))
}

// reignBound allows each of two liars two failovers, after the longest that a lie can go unnoticed.
const reignBound = time.Minute

// finishReign asks several times, since a liar may take the role back.
func finishReign(w *world, _ dice) {
	for range 3 {
		w.expectDone(reignBound, w.apps.put, w.apps.add, w.apps.read)
	}
}

// abandon has a client begin a transfer across the arcs, and die. The network loses some of its requests first.
func abandon(w *world, d dice) {
	lost, lives := pick(d, "arc that hears nothing", 1, 1, 0, -1), pick(d, "client lives", rtt, 2*rtt, 3*rtt, 400*time.Millisecond)
	phone := w.NewApp("honest")
	_, _ = phone.Do(w.apps.transfer(0)...) // it learns the way, if the liars let it
	w.note("a client begins a transfer that arc %d does not hear of, and dies after %v", lost, lives)
	w.reflexes = append(w.reflexes, &reflex{until: w.Elapsed() + time.Second, react: func(m overheard) bool {
		submit, ok := m.message.(*wire.Submit)
		return !ok || m.from != phone.Host || int(submit.Position>>63) != lost
	}})
	phone.Go(client.Txn{Ops: w.apps.transfer(1)})
	w.Run(lives)
	phone.PowerOff()
}

// unlockBound is a dead client's deadline, and the turns of the voters that finish for a coordinator.
const unlockBound = 2 * time.Minute

// finishTransfers reads the accounts one at a time, so that the client does not finish what locks them.
func finishTransfers(w *world, _ dice) {
	var balances [2]int64
	read := func(arc int) func(*world, func()) { return w.apps.readBalance(w.apps.accounts[arc], &balances[arc]) }
	// Transfers are over only once their deadlines are, so the first reads may see one half of a late one.
	w.expectDone(unlockBound, read(0), read(1))
	w.Run(unlockBound)
	w.expectDone(reignBound, read(0), read(1), w.apps.add)
	if balances[0]+balances[1] != 0 {
		w.fail(WrongAnswer, "transfers left the accounts at %v", balances)
	}
}

func (a *apps) readBalance(key string, balance *int64) func(*world, func()) {
	return func(_ *world, answered func()) {
		a.honest.Client.Do(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: key}}}, callTimeout, func(reply client.Reply, err error) {
			if err == nil {
				*balance = reply.Results[0].Number
				answered()
			}
		})
	}
}
