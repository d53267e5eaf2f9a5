package overlay

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A hint is another peer's unproved word of an address. It only adds an address to try: it takes
// no other's place, and puts off no verdict.

const maxGuesses = 8

// guesses are the addresses at which a peer with no signed contact may be. The first is the one
// that this peer had by itself, if any.
type guesses struct {
	all  []guess
	turn int
}

type guess struct {
	teller wire.Key
	addr   string
}

func (k *contacts) hint(teller wire.Key, hint wire.Hint) {
	if hint.Addr == "" || len(hint.Addr) > maxAddrBytes || host.Relayed(hint.Addr) {
		return
	}
	e := k.table.guest(hint.ID, teller, keepGuests)
	if e == nil || e.contact != nil || e.placed && !e.public || e.addr == hint.Addr {
		return
	}
	if e.guesses == nil {
		e.guesses = &guesses{all: []guess{{addr: e.addr}}}
	}
	g, told := e.guesses, guess{teller: teller, addr: hint.Addr}
	switch i := slices.IndexFunc(g.all[1:], func(old guess) bool { return old.teller == teller }); {
	case i >= 0:
		g.all[1+i] = told
	case len(g.all) < maxGuesses:
		g.all = append(g.all, told)
	default:
		g.all[1+k.host.Rand().IntN(maxGuesses-1)] = told
	}
	if e.addr == "" {
		e.addr, e.public = hint.Addr, true
		if e.ties != 0 {
			k.upkeep.greet(e)
		}
	}
}

// guessAgain moves on to the next address of a peer that has not answered at this one.
func (e *entry) guessAgain() {
	g := e.guesses
	if g == nil || e.linked || e.state != down {
		return
	}
	g.turn = (g.turn + 1) % len(g.all)
	if g.all[g.turn].addr == "" {
		g.turn++
	}
	e.addr = g.all[g.turn].addr
}

// provenAddr leaves out what is only hinted.
func (e *entry) provenAddr() string {
	if e.guesses != nil {
		return e.guesses.all[0].addr
	}
	return e.addr
}
