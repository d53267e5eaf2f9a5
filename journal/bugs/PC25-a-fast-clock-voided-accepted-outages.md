# PC25: after one `--accept-outage` from a fast clock, later ones ended no wait

**Found by** a tester of the promises, on real processes.

**Showed.** A steward's clock was a day fast, and her checkpoint ended no wait. The voters were restarted. With her clock mended she tried twice more, and the arc stayed out.

**Cause.** A voter wanted a later date than the one that it had when it started.

**Fix.** Any other date will do. It must still lie since the start, by the voter's own clock.

**Test.** `TestAnOutageCanBeAcceptedAfterATryFromAFastClock`.

The try from the wrong clock still exits 0. The voters' `status` goes on asking for another.
