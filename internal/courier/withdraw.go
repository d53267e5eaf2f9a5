package courier

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// posting is a large message that carries one errand alone, and may take long to leave.
type posting struct {
	to      host.Addr
	message wire.Message
}

func (b *batch) notePosting(to host.Addr, m wire.Message) {
	if len(b.errands) == 1 && b.bytes > broadcastBytes {
		b.errands[0].postings = append(b.errands[0].postings, posting{to, m})
	}
}

// withdraw keeps an errand that has ended from costing more bytes.
func (e *Errand) withdraw() {
	if h, ok := e.courier.host.(host.Withdrawer); ok {
		for _, p := range e.postings {
			h.Withdraw(p.to, p.message)
		}
	}
	e.postings = nil
}
