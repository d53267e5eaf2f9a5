# V3: lapsed request ids kept an arc full

**Fixed.** An app that had overwritten 100 tiny keys 30,000 times got `full` for 9 hours 40 minutes, though ids are kept for 91 minutes.

**Concerns** apps.

**Cause.** A block looked at 16 ids, and an idle arc's chore looked at no more. Also, an arc counts at most a minute of an id's memory for each block, and made blocks for that only after it had said `full`, under the same coordinator.

**Fix.** A chore sweeps up to 8,192 ids, and is followed at once by another while it finds 512 or more. A coordinator makes one every 50 s for as long as the arc holds over 1,024 ids, which it reads from the state. The arc now has 17 kB after two hours.

**Limit.** An idle arc may keep up to 1,024 ids, about 200 kB, until it is used again or has said `full`. Counting those out would cost every arc 110 rounds after a single write.

**Tests.** `TestLapsedIDsDoNotKeepAnArcFull`, `TestIDsLapseThoughNobodyWasRefused` and `TestAnIdleArcMakesBlocksOnlyWhenSomethingLapses`, in `internal/lab/simring`.
