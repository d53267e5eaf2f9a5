# LK4: one app ran a 1 GB peer out of memory

**Fixed.** A tester of links had twelve clients of one app send messages of 11 MB, each with 2,750 lists of 1,024 empty items. Within 20 s the peer ended with `out of memory`.

**Cause.** Such a message took over 100 MB once decoded, and was charged 11 MB until then and 42 MB after. All readers decoded at once, and evicting a link freed nothing that it had decoded.

**Fix.** The walk that checks a message's shape now follows its Go type, and adds up what decoding will allocate.

- A message that would allocate over 48 MiB is refused undecoded. No valid one does.
- A reader waits for room before it allocates over 64 KiB, and gives that back when the loop has taken the message. The room is a sixteenth of the memory, as for frames.
- A waiting request is charged its bytes and its allocations, over UDP too.

**Tests.** `TestMessagesThatSwellAreDecodedOnlyAsThereIsRoom`, `TestManySmallArraysOfNothingAreRefusedUndecoded`, `TestEveryKindWeighsWhatItTakesOnceDecoded`.

**Cost.** A large message may wait for the loop to take others. Neither that nor the longer walk was measured.

**Not taken.** A bound on a message's elements per byte would refuse an honest page of empty items. Charging the allocations to the link would evict a small peer's coordinator for one dense block.
