# R91: five large values that keep changing stop every export (open)

**How it showed.** ringstress's `busykeys` rewrites five values of 1 MiB, ten times a second. The export exits 75, says why, and writes nothing. With three it succeeds.
The manual promised that an export bears 128 busy keys (V63). It is the rest of F8, whose fix covers large values that stop changing.

**Cause.** The busy keys are read in one transaction, which can return 4 MiB.

**Fix.** None was tried. Pause the writers, or pass `--live`.

**Test.** `TestFiveLargeValuesThatKeepChangingDoNotStopAnExport`, marked. `busykeys` fails until it is fixed.
