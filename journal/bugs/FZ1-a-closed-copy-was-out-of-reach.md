# FZ1: a closed local copy said that the ring was out of reach

**Fixed.** In TypeScript, a call on a closed copy gave an `UnreachableError` if no door was open, as with no signal or while its client closed.

**Found by** running the package's test of local copies 20 times under load. It failed once.

**Cause.** The package takes any `unavailable` that has no cause, while no door is open, for a ring that is out of reach. That error now has a cause.

**Test.** "a wrong file, or a ring that is out of reach, gives an error that says so".
