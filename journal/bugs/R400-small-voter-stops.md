# R400: an honest arc with one small voter stopped with only f voters absent

**How it showed.** A tester of [R331's fix](R331-signed-writes-pass-the-room.md) ran 14 honest peers with cohorts of 4. One voter offered 30 MB, as did every peer that could have relieved it. It stopped at 62 MB, while the arc
grew to 105 MB and another voter showed `4 of 4`. With a large voter paused, reads and deletes failed. With one dead from the start, large writes timed out from 62 MB on, and none got `full`. Nothing was lost. No release had this bug.

**Cause.** That fix had a voter refuse blocks far past an arc's room. But an arc is `full` only once more than f voters lack room, so the others went on without it, and it could not catch up when it was needed.

**Fix.** R331's fix is undone, and R331 is open again. It needs a captured arc, and this needed no liar at all.

**Why not both.** If one voter cannot make an arc `full`, the arc can outgrow that voter by any amount while all are up. If it must then bear f absences, that voter must hold all of it. A captured arc can show the voter
the very same messages. So whatever bound the voter sets stops an honest arc too. These were thought through, and not built:

| Idea | Why not |
|---|---|
| Stop only while the arc has votes enough | The voter is far behind when it is needed, and a captured arc can stage the need |
| Count absent voters towards `full` | The arc has passed the small voter before anyone is absent |
| Say `full` for one voter that nobody will replace | One liar could then make a sound arc `full`, wherever no peer can take its seat |

**Tests.** `TestAnArcWithASmallVoterThatNobodyRelievesBearsAnAbsence` and `TestAnArcThatNeedsItsSmallVoterGrowsUntilASecondHasNoRoom` both failed before. The second also has `full`, a read and a delete, with a voter dead.
On real peers, both of the tester's cases now serve every request, and two small voters give `full`. The tests of the leeway went with it: `TestAVoterThatIsNeverRelievedStopsAtItsLeewayAndTheArcGoesOn` and `room/signed_test.go`.

**Cost.** A voter that nobody relieves passes its capacity again: 162 MB against 30 MB in one of those runs. Only its own `status` warns. If its disk really fills, it counts against f.
