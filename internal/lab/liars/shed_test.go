package liars_test

import (
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// The liar shows a hidden certificate, which voters store. It then shows higher ones on other forks, until they
// shed the first one's block. A restart must not take them back to a certificate whose block nobody has.
func TestARestartDoesNotGoBackToAShedBlock(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	var hidden []*wire.Chain
	p.shielded = true
	for range 18 {
		var block wire.Block
		cert := p.certified(p.propose(p.high, func(b *wire.Block) { block = *b }))
		hidden = append(hidden, &wire.Chain{Cohort: p.cohort, Blocks: []wire.Block{block}, High: cert})
	}
	p.tell(p.voters[1:], hidden[0])
	p.renew()
	for _, chain := range hidden[1:] {
		p.tell(p.voters[1:], chain)
	}
	p.Run(200 * time.Millisecond)
	p.peer.Kill()
	p.shielded = false
	for _, v := range p.voters[1:] {
		v.Disk().AfterSync(func() {}) // as any other arc's vote would
	}
	p.Run(20 * time.Millisecond)
	for _, v := range p.voters[1:] {
		v.Restart()
	}
	p.expectRecovery(time.Minute)
}
