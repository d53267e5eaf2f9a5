package node_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAVoterKeepsNoProposalOfATermThatNothingProves(t *testing.T) {
	t.Parallel()
	w := servers(t, 4)
	w.put("k", "v")
	arc, liar, victim := w.arc("k"), w.voters("k")[3], w.voters("k")[1]
	far := &wire.Proposal{Cohort: arc.Cohort, Block: wire.Block{Round: wire.Round{Term: 1<<40 + 3}, Height: 1 << 40}}
	kept := weak.Make(far)
	victim.Node.Receive(host.Sender{Addr: liar.Addr(), Grant: &wire.Grant{Card: liar.Card}}, far)
	w.put("k", "later")
	w.Run(time.Second)
	runtime.GC()
	require.True(t, kept.Value() == nil)
	w.expect("k", "later")
}
