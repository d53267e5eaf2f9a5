# V28: in TypeScript, `return()` did not end a waiting watch

**Found by** a tester of everyday cases.

**Showed.** A stream that wrapped a quiet watch had not closed 30 s after it was destroyed.

**Cause.** A generator queues `return()` behind a pending `next()`.

**Fix.** `return()` and `throw()` cancel the call first.

**Test.** `watches` in TypeScript.

**Cost.** None was measured.
