# R223: unexpectedly large values timed out together on a slow link

This is what was left of [R110](R110-backups-on-a-slow-link.md).

**How it showed.** On a model of a link of 10 Mbit/s, an export failed when lists of large items followed lists of small ones. So did an import of small values over large ones. Nothing was lost.

**Cause.** A request's size is guessed from the lists that were read last, or from the file's value. If that is too low, 32 large answers come at once.

**Fix.** A key whose work ends `unavailable` is tried again with the link to itself, and once more after a pause (`backup/flight.go`). A write of unknown outcome is not, since it could land after its repeat.

**Test.** `TestUnexpectedlyLargeValuesCrossASlowLink`.

**Cost.** An export or import that meets an arc which is out fails up to two timeouts and 5 s later.

**What failed.** On paper: assuming the worst reads all keys one at a time. A sound guess needs a scan that gives a list's bytes.
