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
