package formats

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// stall loses messages, so that a fixture is saved with work half done.
type stall struct {
	mu sync.Mutex
	// resolutions loses the last step of transactions that span arcs.
	resolutions bool
	// at picks an arc's last block, which is certified and never committed.
	at   func(*wire.Block) bool
	last map[wire.Hash]*wire.Block
	// stalled are the last blocks whose certificates have reached a voter.
	stalled []*wire.Block
	// lapsed are the last blocks whose terms ended before they were certified.
	lapsed []*wire.Block
	// deaf, if set, picks further messages that a peer does not hear.
	deaf func(peer int, m wire.Message) bool
	// bridged is set once a peer has taken a bridge.
	bridged atomic.Bool
}

func (s *stall) change(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// await stalls the next arc to propose a matching block. It gives a handoff the minute that placement may take.
func (s *stall) await(t *testing.T, match func(*wire.Block) bool, cause func()) {
	s.change(func() { s.at = match })
	cause()
	require.Eventually(t, func() bool { return s.has(match) }, patience/2, poll, "waiting for a block's certificate")
}

func (s *stall) has(match func(*wire.Block) bool) (found bool) {
	s.change(func() { found = slices.ContainsFunc(s.stalled, match) })
	return found
}

func (s *stall) loses(peer int, m wire.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deaf != nil && s.deaf(peer, m) {
		return true
	}
	switch m := m.(type) {
	case *wire.Submit:
		return s.resolutions && slices.ContainsFunc(m.Entries, func(e wire.Entry) bool { return e.Step == wire.StepResolve })
	case *wire.Shortcut:
		return s.resolutions
	case *wire.Proposal:
		if last := s.last[m.Cohort]; last != nil && m.Block.Height <= last.Height && m.Block.Round.After(last.Round) && !slices.Contains(s.stalled, last) {
			delete(s.last, m.Cohort)
			s.lapsed = append(s.lapsed, last)
		}
		late := slices.ContainsFunc(s.lapsed, func(b *wire.Block) bool { return b.Round == m.Block.Round && b.Height == m.Block.Height })
		switch last := s.last[m.Cohort]; {
		case last != nil && m.Block.Height > last.Height:
			s.stalled = append(s.stalled, last)
		case last == nil && !late && s.at != nil && s.at(&m.Block):
			s.last[m.Cohort] = &m.Block
		}
	case *wire.Ballot:
		return s.last[m.Cohort] != nil && s.last[m.Cohort].Round != m.Round
	}
	return false
}

type filter struct {
	host.Machine
	stall *stall
	peer  int
}

func (f filter) Receive(from host.Sender, m wire.Message) {
	if !f.stall.loses(f.peer, m) {
		f.Machine.Receive(from, m)
		if _, made := m.(*wire.BridgeMade); made {
			f.stall.bridged.Store(true)
		}
	}
}
