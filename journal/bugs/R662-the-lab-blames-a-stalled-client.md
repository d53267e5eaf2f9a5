# R662: the lab blamed a client for time in which its process did not run

**Fixed.** Six copies of `TestSpreadRunSurvivesTheKillingOfAHost` on one core all broke `refusals_on_time`, with refusals up to 2.7 s late.

**Cause.** The client returns when its context ends, whatever its loop is doing. But with no CPU, neither that nor the lab's own note of the time can run.

**Fix.** While real requests are open, the lab runs a timer of its own every 100 ms, and adds up how late that is. A refusal that is late only by so much leaves the run `undecided`,
so it must be made again on free cores. At first it was skipped, which let a starved run pass. One that outlasts 500 ms of a running process still breaks it. CI gives the test free cores.

A longer grace would hide a late client on an idle machine. Time that the process spent on its own work is [not excused](R777-a-client-that-starves-itself.md).

**Tests.** `TestRefusals` and `TestOnlyTimeInWhichTheLoopCouldNotRunCountsAsStalled`.
