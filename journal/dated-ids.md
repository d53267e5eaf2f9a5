# Request ids carry their dates

Arcs forget an id after 91 minutes. Several fixes tried to tell a resend's age from the resender's clocks, and [R67](bugs/R67-new-client-both-clocks.md) shows that none can: two histories look alike, and one must be served.

| Option | Verdict |
|---|---|
| Remember ids for ever | About 160 bytes for each write, for ever. It is [done for invented ids](invented-ids.md) only |
| Arcs check a date in the id | Needs a new field, and gains nothing: only the app's own key signs attempts, so its client can be trusted with the check |
| Date the id by the machine's clock | Safe, but a machine whose clock is 20 minutes out could not write at all |
| **Date it by the ring's time, at its first attempt** | Chosen. No message or rule changes. An id has 48 characters in place of 26 |

Every sending, the first too, signs only attempts from 20 minutes before the date to 65 after. An arc that applied the earliest remembers it until 70 after.
So safety does not rest on the date being right. I first thought that it did, and looked for a way to prove a date that is drawn in advance. A wrong one only makes the id useless.

**Cancelled calls.** A first trial dated only the ids of calls that ran to an error. A caller who cancels is on another goroutine, and must not wait for a busy loop. So the two share the date under a lock:
the loop corrects it until an attempt may apply, and whoever reads it fixes it.

**Calls that sign nothing.** Their errors' ids go by the last time that the client heard, or by its own clock. An empty id would never be useless, but programs that send it back as an `Idempotency-Key` would get 400.

**What it costs.** An app that retries one id through an outage of over 65 minutes now gets `outcome_unknown` for good, where it used to be served, perhaps twice. That error is not `Retryable`, so such loops end.
