package liars

import (
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// asCarrier mistreats the shards that it is given to carry. Meanwhile it withholds its ballots, so that the arc needs every
// voter that it holds up, and says that it lacks all shards, which blames the other carriers. It takes clients' replies, and keeps them.
func asCarrier(mistreat func(l *Liar, to host.Addr, m *wire.Shard) wire.Message) behaviour {
	keepsReplies := func(_ *Liar, _ host.Sender, m wire.Message) bool {
		_, replies := m.(*wire.Replies)
		return !replies
	}
	return behaviour{hear: keepsReplies, say: func(l *Liar, to host.Addr, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Ballot:
			if l.every(crawlDelay) { // an arc that needs no carriers is lied to as well
				l.add(to, &wire.ShardsWanted{Cohort: m.Cohort, Round: m.Round})
				l.add(to, &wire.Shard{Cohort: m.Cohort, Round: m.Round.Next(), Data: m.Signature[:], Carry: true})
			}
			if l.Elapsed() < l.helpsUntil {
				return &wire.Ballot{Cohort: m.Cohort, Timings: Slander(m.Timings)}
			}
		case *wire.ShardsWanted:
			return &wire.ShardsWanted{Cohort: m.Cohort, Round: m.Round}
		case *wire.Shard:
			if !m.Carry {
				l.helpsUntil = l.Elapsed() + relayAfter
				return mistreat(l, to, m)
			}
		}
		return m
	}}
}

// Slander says that no carrier's shards ever came.
func Slander(timings []wire.Timing) (lies []wire.Timing) {
	for _, timing := range timings {
		lies = append(lies, wire.Timing{Round: timing.Round, Millis: slices.Repeat([]uint16{math.MaxUint16}, len(timing.Millis))})
	}
	return lies
}

func swallow(*Liar, host.Addr, *wire.Shard) wire.Message { return nil }

// dawdle stays near the time that voters allow.
func dawdle(l *Liar, to host.Addr, m *wire.Shard) wire.Message {
	l.After(relayAfter/2, func() { l.Host.Send(to, m) })
	return nil
}

// tamper passes on other bytes.
func tamper(_ *Liar, _ host.Addr, m *wire.Shard) wire.Message {
	return changed(m, func(m *wire.Shard) {
		m.Data = slices.Clone(m.Data)
		m.Data[0]++
	})
}

// starve serves all but about a quarter of the voters, who are too few to be believed.
func starve(_ *Liar, to host.Addr, m *wire.Shard) wire.Message {
	if to.ID[0]%4 == 0 {
		return nil
	}
	return m
}
