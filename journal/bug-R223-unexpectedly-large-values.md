# R223: unexpectedly large values still time out together on a slow link

Open. It is what is left of [R110](bug-R110-backups-on-a-slow-link.md).

**How it shows.** On a model of a link of 10 Mbit/s, an export fails when lists of large items follow lists of small ones. So does an import of small values over large ones. Nothing is lost, and each request needs only a longer `--timeout`.

**Cause.** A request's size is guessed from the lists that were read last, or from the file's value. If that is too low, 32 large answers come at once.

**Test.** `TestUnexpectedlyLargeValuesCrossASlowLink`.

**What failed.** On paper: assuming the worst reads all keys one at a time. A sound guess needs a scan that gives a list's bytes.
