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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Exactly once

Each position that a write touches remembers its id for 91 minutes. A resend that is made within the hour, by any route, gets the first
outcome, a failed check included. The client takes a failure to the write's other arcs before it reports it. A failed check outweighs another arc's op that does not suit its key, so that op's `invalid` is reported only once every arc has voted and stored it, and its keys stay locked until then. If one is silent or busy for too long, the call ends `unavailable` or `outcome_unknown`. `full` and `too_large` are not remembered, and are reported only if no arc has stored a failure. An arc that has no room to store one is left out. A possible resend is told those two only as the reason for `outcome_unknown`. A transaction that writes nothing has no id: within one arc it
stores nothing, and across arcs only its locks and, until its deadline, a mark that it has been answered.

Reusing an id for other checks, keys, amounts or values is `invalid` if the two requests share a position, and nothing of the second is
applied. If they share none, both apply. Values are sealed afresh for each sending, so each carries a keyed fingerprint that arcs compare.
A resend from a file that lacks their secret gets `outcome_unknown`.

A write is `unavailable` only if no other machine can have had it, or every attempt has a certified no. Otherwise a timeout, or a refusal that has no
certificate, is `outcome_unknown`, and the write may still be applied.

### Withdrawals

A *withdrawal* is a small signed entry that has one position refuse all attempts at an id up to a deadline. It takes back no yes. A client sends one before it next uses a key of its own write of
unknown outcome.
Where eight writes are unsettled on one key, the client also asks for the arc's horizon, which settles all whose deadlines it has passed.

### Sleep and wrong clocks

| What happens | What keeps that true |
|---|---|
| A sender's clock is wrong, or another arc lies about the time | An attempt is dated within 18 minutes of a time that one of its own arcs has certified. A new id may use one that came with the cohort's proof. Failing that, the write first waits one block |
| A call is held up, or its machine sleeps | Its age comes out of those 18 minutes, and so does all by which its arcs turn out to be ahead of what its clocks foretold. Its attempts are all dated within 18 minutes of each other. After that it ends: `outcome_unknown` if it was sent, else `unavailable` |
| A resend comes after the hour | An id that a client drew carries a date. Every attempt at it is dated from 20 minutes before that to 65 after. An id that the app invented leaves a record of 44 bytes at each position when its outcome is forgotten, which refuses it for good |
| Most voters' clocks leap ahead | A block counts as at most a minute of an id's memory. The rest of its step counts once 91 such minutes have gone by, so a quiet arc remembers for longer |
| They go back again, by over 6 minutes | The arc begins a new *era*. Until it is 31 minutes past the wrong time, it refuses writes that do not name that era. Clients learn it by themselves |
| One of a write's arcs has begun an era, and another is still far ahead | The write is `unavailable` until that one's time has gone back or settled, since its era might turn out the earlier |

A liar can make a first write `outcome_unknown` if the sender's clock is over an hour slow.

An arc's time can go back only as far as its *settled* time, which follows a leap when that has lasted a quarter of its length, or two hours.
An arc whose leap has settled stays at that time until the clocks reach it, and forgets no id meanwhile, which uses up quotas. Its transactions with other arcs are dated by it,
and take a further round, in which the others are shown its yes. Cards expire by the voters' clocks, never by the arc's time.

An id whose request was dated over an hour ahead is remembered until an hour after that date, and counts as a key does.
The values in a result that is dated over two hours ahead are erased within three hours, by the voters' clocks. A resend then ends `outcome_unknown`.

`txn` has one set of rules. Blocks that were stored under rules 3 to 7 are run by `internal/legacy`, which never changes. A resend of what rules 3 to 5 remembered
gets its first result, or `outcome_unknown` if they kept too little to tell. So for up to 91 minutes after an upgrade from those, or a checkpoint that may hide one, a write with the app's own id asks all its arcs before it reports a refusal.
