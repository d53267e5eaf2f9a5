package liars

import (
	"math"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// asHelper offers every coordinator a boundless uplink, and mistreats the proposals that it is given to pass on.
func asHelper(mistreat func(l *Liar, to host.Addr, m *wire.Forward) wire.Message) behaviour {
	return behaviour{say: func(l *Liar, to host.Addr, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.RoomAnswer:
			return &wire.RoomAnswer{Cohort: m.Cohort, Spare: math.MaxUint64}
		case *wire.Ballot:
			if l.every(crawlDelay) {
				l.add(to, &wire.RoomAnswer{Cohort: m.Cohort, Spare: math.MaxUint64})
			}
			if l.Elapsed() < l.helpsUntil { // so that the arc needs the voters that it holds up
				return nil
			}
		case *wire.Forward:
			if m.To == 0 {
				l.helpsUntil = l.Elapsed() + relayAfter
				return mistreat(l, to, m)
			}
		}
		return m
	}}
}

func swallow(*Liar, host.Addr, *wire.Forward) wire.Message { return nil }

// dawdle stays inside the time that a coordinator allows for a lost packet.
func dawdle(l *Liar, to host.Addr, m *wire.Forward) wire.Message {
	l.After(relayAfter/2, func() { l.Host.Send(to, m) })
	return nil
}

// tamper passes on another block, under the coordinator's signature.
func tamper(_ *Liar, _ host.Addr, m *wire.Forward) wire.Message {
	return changed(m, func(m *wire.Forward) { m.Proposal.Block.Time++ })
}
