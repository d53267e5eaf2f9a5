# N15: an expired card kept its UDP session

**Showed.** A peer still sent to a device 29 minutes after its card expired.

**Cause.** The sweep was timed only while there were TCP routes.

**Fix.** It is timed while there are sessions too, so one ends within 30 s.

**Tests.** `TestAnExpiredCardLosesItsSession`.

**Cost.** A timer every 30 s.
