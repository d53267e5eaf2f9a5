# R640: a resend was told `full`, and its first sending then applied

**Fixed,** by no longer saying so. A write that may be a resend gets `outcome_unknown`, with `full` or `too_large` as its reason, and that is not `Retryable`. One line in `outcomeOf` replaces
the withdrawal and the four rules below, which could not close the last cases. Their tests went with them, and `TestAResendThatFindsNoRoomIsToldThatItsOriginalMayYetApply` has the new rule.
The price: a first try under an app's own id is told the same, unless it says `FirstSending`, which HTTP and the command cannot. It gains a block before each loan, and ends FP3 and FS1.
We did not let it match `ErrFull`, since a program that tests that first would go on believing it. The rest of this file is the earlier fix.

**Concerns** saved data.

**Showed.** In the simulator, a write with a timeout of 30 s was held up and cancelled. Another client resent it with 5 s and got `full`. Room was freed, and the first arrived. A tester showed it on real peers with several tags in `If-Match`.

**Cause.** No arc remembers `full`. It bars only attempts that end no later than its own.

**Fix.** Before a client reports `full` or `too_large` for an id that it did not draw itself, it [withdraws](../withdrawals.md) the id's other sendings, up to 55 s ahead. The id stays usable. Four rules keep every earlier call within that reach:

| Case | Rule |
|---|---|
| The first call is still running | It [ends when it meets the withdrawal](KN5-full-and-then-applied.md) |
| It was cut off, or slept, until the withdrawal had lapsed | It dates no attempt over 55 s after its own start. That start is kept by the ring's time and never moves later, so it holds though both of the machine's clocks stop. All the writes of one call share it, as for a list in `If-Match` |
| Both clocks stopped before it had any answer | Its start is first counted on from what its arcs said before the call. A stop since then counts, though it may have come before the call |
| The voters' clocks went back, so the sender counted on to a time that comes minutes later | It dates an attempt at most 20 s past a time that its arc has certified, and otherwise asks again |

**What is left, and why.** Take two histories. In both, a resend is told `full` and room is then freed. In the first, the original request now reaches a gateway. In the second, that request was lost, and the program retries as the manual says, with the same id.
Behind a proxy that holds a request and dials later, the gateway gets the same bytes at the same time, from the same ring. The first must not apply and the second must, so no rule at a gateway or a voter can serve both. A new client whose clocks stopped is likewise one that is started on waking, with a slow clock.
A client that has heard its arc has the same gap if the voters' clocks have gone back since: a stop of both of its own then makes up for the lost time.

**Direct connections.** With no such proxy the two can differ, as a reviewer showed: the original's connection has been silent since before the refusal.
Three prototypes used that, and none was kept. Each stops a request that is held briefly, but either fails plain use or lets a longer hold through. They ran on real processes, twice, with the same results.
The resend went to a second gateway, and each plain write had a new id of the app's, in a healthy ring.

| | Today | Date the call from the connection's accept or last reply | The same, and close connections that idle for 30 s | Use that date only against a withdrawal that still stands |
|---|---|---|---|---|
| Go's default client, idle for 60 s | 204 | **504** | 204 | 204 |
| Python's `http.client`, idle for 60 s | 204 | **504** | **broken pipe** | 204 |
| 1 MiB at 16 KiB/s, and its retry | 204, 204 | **504, 504** | **504, 504** | 204, 204 |
| The original comes 3 s after `full` | **applies** | 504 | 504 | 504 |
| It comes 60 s after | **applies** | 504 | broken pipe | **applies** |
| It waits in a paused gateway's backlog, until 3 s after | **applies** | **applies** | **applies** | **applies** |

The ring forgets a withdrawal after about a minute. So a request whose connection has been silent, or whose body has been coming, for longer looks the same whether or not its resend was refused.
The gateway must refuse both or serve both, and a slow upload's retry is as slow. All three would also give 504 to a true retry on a pooled connection that was opened before the refusal, since it sends what the held original does.
The gateway serves no HTTP/2.

**To try.** Arcs could keep the date of an id's last refusal for longer than any connection may idle or upload, and report it without barring the id. Only an id that was really refused would then fail.
That changes what voters compute, takes room where there is none, and needs a bound on uploads. A backlog also needs the kernel's dates. Not built.

| Attempt | Why it fails |
|---|---|
| Count all by which a new client's clock is behind the ring's | Built. It stops the marked case, but `TestANamedWriteFromASlowClockIsServedInAYoungRing` then fails: a command that remembers nothing could never write from a slow clock. It does nothing for gateways |
| Make `full` the id's outcome, and hand back a new id | On paper. It serves programs that retry with the error's id. One that derives its id, as `invoice 17`, or keeps the one that it drew, could never make that write. If voters led the old id on to the new one, the original would follow too |
| The same, for drawn ids alone | On paper. The manual has programs draw an id, keep it, and send it again |
| Only the client that was refused may use the id again | On paper. A retry may go to any gateway, and the original may reach that same one |
| Bar the id for longer | On paper. The retry is barred as long, and the original can be held up for longer still |
| Answer `outcome_unknown` and never `full` | On paper. It is true, but no write with an id would learn that there is no room, and programs would retry for ever |
| A header with the request's date | On paper. It is sound, but only for programs that are changed to send it |

**Tests.** `TestAWriteWhoseResendWasToldFullDoesNotApply`, `TestFullStopsAnEarlierSendingHoweverFastItsClock`, `TestFullStopsAnEarlierSendingThatWasAFirstContactInAYoungRing`,
`TestFullIsNeverToldOfANamedWriteWhoseEarlyAttemptApplies`, `TestAResendIsNotFullIfItsFirstSendingAppliesMeanwhile`, `TestACallThatIsCutOffForLongDoesNotApplyAfterItsResendWasToldFull`,
`TestACallWhoseClocksBothStopDoesNotApplyAfterItsResendWasToldFull`, `TestFullStopsASendingThatWasAheadOfClocksWhichWentBack` and `TestACallsSecondWriteDoesNotApplyAfterItsResendWasToldFull`.
`TestACallThatStopsBeforeItHasHeardItsArcDoesNotApplyAfterItsResendWasToldFull` has the rule for a call with no answer.
Three are marked: `TestANewClientsCallThatStopsDoesNotApplyAfterItsResendWasToldFull`, `TestACallThatStopsAfterClocksWentBackUnheardDoesNotApplyAfterItsResendWasToldFull`
and `TestARequestThatIsHeldUpOnItsConnectionDoesNotApplyAfterItsResendWasToldFull`. The last has only the short hold, so passing it does not close the gateway's case.

**Cost.** One more block for such refusals, and before such a write's first loan. A write that may be a resend takes one more block if its client has not heard the arc for 20 s.
It ends, retryably, after 50 s, and so also if the arc's time jumps by that much under it, as when a coordinator with a slow clock is put right. A withdrawal could have come and lapsed within that jump.
So does a client's first such write to each arc after a jump of that size, or a stop of its own clocks, between calls. Its retry is served.
A tester of that rule found the same after an answer that was heard a minute late, as by a paused gateway, with every clock right ([FP3](FP3-a-late-answer-fails-the-next-write.md)).
For that reason the first sending in `TestAResendWithinTheHourAppliesOnce` now says that it is the first.

**What failed.** At first the start was also taken from the sender's own clock, in a ring so young that it had not asked. A slow clock then ended every such write, as a tester of this fix found (FM3): `TestANamedWriteFromASlowClockIsServedInAYoungRing`.
