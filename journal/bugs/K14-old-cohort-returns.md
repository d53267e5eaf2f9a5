# K14: after `--accept-loss`, the old cohort confirmed writes that were thrown away

**Showed.** 15 voters of 19 were off for a day, and the arc was recovered from the other four. The 15 started behind a cut, and served a client that had not heard.

**Cause.** Nothing told their case from a power cut, after which they must serve.

**Fix.** A seat lapses once its arc has been out for 12 hours. Each holder stamps its disk hourly while it sees a super-majority. A voter
whose stamp is too old, whether it was off, asleep or cut off, follows like a standby until it has one of three things.

| Word | Why it is enough |
|---|---|
| Fresh answers to its probe from half a super-majority, whose seats have not lapsed, if a super-majority is there in all ([R44](R44-minority-vouches-for-itself.md)) | One is honest, and saw the arc work lately. This is the usual case of one voter that was away, and older peers answer too |
| A signed "not halted" from every member, standbys included, within ten minutes | A recovery halts at least one member |
| A checkpoint under 12 hours old that [accepts the outage](OP10-any-checkpoint-ends-a-lapse.md) | The stewards have spoken since |

A clock that is far behind the stamp counts like one that is far ahead. The check also runs before the first message after a sleep.
On Linux the boot clock tells a sleep from a step of the wall clock. Without that, stepping every clock by a day stopped an arc that had one liar or one dead member.

**What failed.** Word from any peer outside the cohort proves nothing, since it may be behind the same cut. Word from most members
proves nothing either, since loss can be accepted from one.

**Tests.** `TestAReplacedCohortConfirmsNothingAfterALongOutage`, and for the ways back, the others in `node/lapse_test.go`.

**Cost.** An arc that has been out for 11 to 12 hours or more needs all its members, or a new checkpoint, so one liar can then make it wait for the stewards. A voter that was away that long votes about
a round trip later. Each holder syncs one small record an hour for each arc. Peers of earlier releases do not say "not halted".

**Left.** A paused virtual machine whose clocks both stood still does not know that it was away. Voters that never stopped, or not for so long: see [R40](R40-replaced-while-running.md).
Each of those needs voters that were written off to run again, so it is a case of R40. A client's later date could wake a paused machine's doubt,
but any device could then stop an arc that has one dead member, and a client with the same stopped clock would still be served.
