package check

import "github.com/lanternfield/ringcohort/internal/lab/record"

// checkReceipts requires each acknowledged write to have a receipt that passed the offline check,
// which the load runs as the answer arrives.
func checkReceipts(h *history, p *Promise) {
	for _, r := range h.requests {
		for _, call := range r.calls {
			switch {
			case call.Proof == record.InvalidReceipt:
				p.fail("the receipt of %v is false: %s", r, call.Message)
			case call.Proof == record.ValidReceipt:
				p.pass()
			case call.Proof == record.SkippedReceipt: // large rings check a sample
				p.skip()
			case call.Outcome == record.OK && r.writes():
				p.fail("%v has no receipt", r)
			}
		}
	}
}
