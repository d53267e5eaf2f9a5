# CL14: on a slow line, a phone's `Changes` could never advance

**Found by** a tester of watches and changes, on real peers.

**Showed.** At 2 Mbit/s, eight calls in a row for 800 values of 3 kB ended `unavailable`.

**Cause.** Each asked for 2 MiB in 5 s, and `mobile` had no limit or timeout to set. It is a twin of [CL11](CL11-a-keys-watch-on-a-slow-line.md).

**Fix.** `Changes` fits its pages to the line as a watch does, by the same rule. No smaller page helps with one large value, so `mobile` has `OpenWithTimeout`.

**Test.** `TestChangesFitTheirPagesToASlowLine` failed before. `TestAPhoneSetsItsOwnTimeout` has the new call.

**Cost.** The first call on such a line still fails. After an outage, the first pages are small.
