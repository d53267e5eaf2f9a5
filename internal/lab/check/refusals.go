package check

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// grace is how late a refusal may be. A real client shares its machine with hundreds of peers.
func grace(runner string) time.Duration {
	if runner == "sim" {
		return time.Millisecond
	}
	return 500 * time.Millisecond
}

// checkRefusals requires a request that gets no verdict to end within its timeout, with an error
// that explains itself. The lab sends nothing invalid, so only lack of room may be final.
func checkRefusals(h *history, grace time.Duration, p *Promise) {
	for _, r := range h.requests {
		for _, call := range r.calls {
			took, outcome := call.End-call.Start, call.Outcome
			switch {
			case outcome.Answered() || outcome == record.Abandoned:
			case took-call.Stalled > call.Timeout+grace:
				p.fail("%v was still waiting after %v, with a timeout of %v", r, took, call.Timeout)
			case took > call.Timeout+grace:
				p.giveUp("%v was late while the machine did not run its client: run the scenario again on free cores", r)
			case outcome == record.Hung:
			case outcome != record.Unavailable && outcome != record.Unknown && outcome != record.Full:
				p.fail("%v got %s, which is not retryable: %s", r, outcome, call.Message)
			case call.Message == "":
				p.fail("%v got %s with no explanation", r, outcome)
			default:
				p.pass()
			}
		}
	}
}
