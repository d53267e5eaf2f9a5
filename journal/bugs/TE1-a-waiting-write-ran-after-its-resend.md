# TE1: a Redis write that was still waiting ran after its resend

**Fixed.** ioredis sent a `GET` and an `INCR` into a stall, hung up and resent both. The old connection's `INCR` had not begun, so nothing stood in the resend's way. It then ran too, before the reset came back. A tester saw that in 3 of 6 stalls, 1 ms from the gateway.

**Fix.** A write whose caller has hung up is not run if another connection has begun the same words since. Each shows itself before it looks for the other, so one of them always sees the other.
Waiting for the caller to acknowledge a reply would not do, since a proxy acknowledges for one that has gone.

**Test.** `TestAWriteThatHadNotBegunAtItsHangUpIsAppliedOnce`.

**Cost.** A script that closes its sending side late gets errors for writes that its host is also sending on other connections.
