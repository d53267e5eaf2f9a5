# Dating a write

## The problem

An attempt is valid for the minute before its deadline, which its sender picks. A sender whose clock was a day fast signed an attempt
that became valid a day later. If it died, and the request was sent again by another route, the arc forgot that resend after an hour,
and a lying voter could then play the first attempt. A review of the exactly-once rule found it. With the bound below taken out,
`TestAnAttemptFromAFastClockCannotOutliveTheMemoryOfItsResend` adds twice when the clock is 62 minutes fast.

Our first answer was to remember an id until an hour after the attempt's own date. That covers a sender that lives to correct its clock,
but no arc ever sees the date of one that does not. We wrote the rest down as a limit, which was wrong: no clock may cause a wrong answer.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Remember ids for ever | about 100 bytes for every write ever made, on 26 peers |
| Take the time from the coordinator | it may be the liar |
| Ask f + 1 voters for their clocks | a new message, to voters that may only dial out |
| Cap the deadline at the last certified time, and let a stale attempt be refused | an attempt over an hour old gets "too old to judge", which is not a no |
| **Sign only within 30 minutes of a certified time, and probe for one if need be** | chosen: no new format, and old peers serve it |

Any certified time is a lower bound on the ring's, however old, and so is that time plus what a monotonic clock has counted since. A phone
that sleeps counts too little, which is the safe side. A cohort's start is certified and comes with the lookup, so only a new client whose
key's cohort is over 30 minutes old pays, with one block. A lab ring is always younger than that, so the lab's figures do not show this cost.

## Rent for long memos

Remembering an id until an hour after its date let any app that may write keep data for ever, outside its quota. It put a value, got it
and deleted it in one request dated years ahead. With a quota of 20 kB, 300 such requests left 386 kB behind
(`TestRequestsDatedFarAheadStoreNoMoreThanTheQuota`). Failed checks and resends did the same.

Today's clients date nothing that far, but the first release's do when their clock is wrong. They sign an attempt for later, hear that it is
early, correct the clock and sign another with the same date of birth. Only the long memo stops a liar from playing the first one later.

| Option | Why not |
|---|---|
| Refuse a far date at intake, which needs no new rules | such a client's write would fail with its early attempt abroad, and the app's resend would be remembered for only an hour. To bind a lying coordinator, voters must also refuse whole blocks, so they would depose honest coordinators of the older release |
| Cap how long a memo lasts | the early attempt applies again after the cap |
| Keep the id for long, and the results for an hour | 170 bytes for each request, for ever, is still past any quota |
| **Count a memo against the quota if it lasts over two hours, and refuse a far date when there is no room** | chosen. It changes what a block computes, so it is rules 3 |

Four peers of the second release were upgraded one at a time on loopback, while its client added to a counter. The arc ran rules 3 after 43 s,
and all 975 adds were applied once.

Whether a memo pays is a function of its own fields, so no record changes, and the sweep that drops it gives back what it took. What that leaves:

- The last request may pass the quota by its own outcome, as pending intents may.
- A long memo from before rules 3 paid nothing, and is still credited when it goes. The app gains no more than it could have kept before.
- With no room, a first-release client whose clock is over an hour fast gets `outcome_unknown`, and the memo of an earlier sending is not
  prolonged. It is then as exposed as if it had died, and upgrading it is the cure for both.
- Shorter memos stay free. Charging them would refuse the deletes and transfers of an honest app at its quota. They last only while
  the app keeps sending.

## The resend's own lead

An id was remembered for 61 minutes, and a resend could be dated 30 minutes ahead, so one made at minute 35 was still valid at minute 64
(`TestAResendWithinTheHourFromAFastClockAppliesOnce`). A resend with a long timeout could likewise go on for 30 minutes, with no liar at all.

Shortening the lead would send more new clients to an arc for the time. So the lead and the run now share one allowance of 30 minutes from when the
request was made, and ids last 91 minutes. That is half as many memos again.

Rules 4 also [count every memo](metering.md), short ones too.

The lead is now 18 minutes, from a time that one of the attempt's own arcs has certified: see [T1](bugs/T1-sleeping-sender.md) and [Y7](bugs/Y7-another-arcs-time.md).
