# A second look at the fixes of R67, T12, R62, R29 and R122

| Fix | What was run | Found |
|---|---|---|
| R67 | New clients in a row with a slow clock, and in a standing arc of rules 4. Many short wakings. A leap that is undone before a sleep | [R210](bugs/R210-commands-with-a-slow-clock.md), [R214](bugs/R214-sleeps-add-up.md), [R215](bugs/R215-undone-leap-hides-a-sleep.md) |
| T12 | Loans while every arc splits twice and messages are lost or repeated, over 30 seeds. 30 clients at once, over 48 runs. A recount, short timeouts, a hostile device, a lying arc, arcs still on rules 4, and an arc that goes back | [R211](bugs/R211-device-hides-room.md), [R212](bugs/R212-captured-arc-borrows.md), [R213](bugs/R213-full-with-room-to-spare.md), [R216](bugs/R216-freed-room-hard-to-find.md), [R217](bugs/R217-recovery-loses-loans.md). In those 30 seeds each write applied once, and the arcs' room summed to the quota less the loans' records |
| R62 | A standing arc of seven voters, with each two in turn 20 minutes off either way | Nothing. New clients were served in about a second. Its check is looser than the one on a block's time, so it stops no arc that could run otherwise |
| R29 | Only read | Nothing. An earlier `Born` cannot shorten a memo, whose expiry also counts from the block |
| R122 | A write that names an era | [R218](bugs/R218-era-counts-as-attempts.md) |

The tests of R67, R62, R29 and R122 each failed with their fix taken out. T12's was not tried so.

**Only read.** Every new result is behind rules 5, and the stored blocks of earlier releases still run. The one floating-point sum is a division and a product, which no processor fuses.
The cap on what an arc owes to a stretch refuses only new loans, never a repayment.

**A split can add room.** A loan stays whole in one half, and the other half has its full share. So the app can then store more than its quota, by as much as it could before if the lender had held a list of that size. The manual now says so.

## Tests that the fixes changed

| Test | Verdict |
|---|---|
| `TestAResendAppliesOnceIfAClockIsPutRightAndThenBothStop`, `TestAnotherArcsEraDoesNotSaveAnAttemptFromALeap` | As strict. Each spends the refused call first, and then does all that it did |
| `TestAnArcWhoseLeapHasSettledStillForgets`, `leapForHours`, `TestAReadOnlyDeviceCannotStopWrites` | Stricter |
| `TestOneListCanUseMostOfAQuotaAndThenAnother` | Weaker, since the product fell short. Its bar is restored: R216 |

## What stays open

**R67's argument holds.** The two histories are alike in all that the client and the arc can see. What a machine remembers does not help, since it may be new.

**R120.** One more way was worked out, and not built: a standing arc could begin an era every 91 minutes by its voters' clocks, and forget the ids of two eras before.
But clients of earlier releases cannot name an era, so they could no longer write there. And the refusal of an old era is a no, which for a forgotten yes would let a sender apply it again, or another arc abort what this one applied.
