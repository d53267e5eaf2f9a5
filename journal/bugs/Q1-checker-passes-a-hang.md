# Q1: the checker passed a ring that answered nothing

**How it showed.** Seven peers with no faults had every read and write dropped for five minutes. 662 of 736 requests got no answer, and no promise failed.

**Cause.** `refusals_on_time` passes any refusal that comes on time, and `no_stuck_keys` looks only at the read-back. The longest outage was reported, and never judged.

**Fix.** A new promise, `serves` (`internal/lab/check/serves.go`). It breaks when an arc whose super-majority is up, honest and within an app's reach
leaves five of that app's reads in a row, or five of its writes, unanswered over 20 s. `failures.txt` cannot excuse it.

**Tests.** `TestTheCheckerFailsARingThatIsWellAndServesNothing` in `simrun` is the case above. `TestServes` in `check` tries each edge of the rule.

**Cost.** None to the product. A scenario that overloads an arc until it answers nothing now fails, as it should.

**What it still misses.** A stall of under 20 s, of some keys only, or of an arc that still answers now and then.
