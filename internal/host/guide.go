package host

import "github.com/lanternfield/ringcohort/internal/wire"

// A page's lookups travel with the handshake that opens a door, and so do their answers.
const (
	// MaxQuestions bounds the lookups in one handshake.
	MaxQuestions = 4
	// MaxAnswerBytes bounds their answers together. The page repeats those that were not answered.
	MaxAnswerBytes = 32 << 10
)

// Guide is a Machine that can answer the lookup of a client which has no link yet.
type Guide interface {
	// Guide calls answer once or twice, at once or within a few round trips.
	Guide(from Sender, m *wire.Locate, answer func(m wire.Message, last bool))
}

// Ask puts lookups to a guide, and calls done with each one's answers once it has them all.
func Ask(g Guide, from Sender, lookups []*wire.Locate, done func(answers [][]wire.Message)) {
	answers, open := make([][]wire.Message, len(lookups)), len(lookups)
	if open == 0 {
		done(nil)
	}
	for i, lookup := range lookups {
		g.Guide(from, lookup, func(m wire.Message, last bool) {
			if answers[i] = append(answers[i], m); last {
				if open--; open == 0 {
					done(answers)
				}
			}
		})
	}
}
