# R322: large writes at many times what downlinks carry save almost none

**Open.** If so many large writes are sent at once that a voter's downlink needs about half their timeout to take them in, almost none of them is saved until the burst ends.

**Concerns** apps.

**Found by** the author of [R204](R204-clients-fill-a-downlink.md)'s fix. It is what is left of that bug and of [R203](R203-large-transactions-collapse.md).

**How it shows.** In the simulator, four voters have 2 Mbit/s up and 10 down. Two clients with three puts of 100 kB each under way save 28 in 15 s, and 30 clients save none. On four times those links, 24 clients save 143 and 100 save none.
Another app's small writes are saved meanwhile, and every key can be written again within 10 s of the burst's end.

**Cause.** The clients share a downlink equally, so all their writes arrive late together. By then each has also been sent to two other voters, and the downlinks stay full.

**What a fix needs.** A coordinator that says which large writes to send before they are sent. A client that only waited for its first copy to arrive would let a censor hold it for ever, by acknowledging slowly.

**Test.** `TestLargeWritesAtManyTimesWhatDownlinksCarryStillSaveSome`, marked.
