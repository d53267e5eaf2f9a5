# V40: idle connections made a gateway forget a write

**Fixed.** A gateway with 1,024 files got 1,100 idle connections. It could not note a write, sent it all the same, and was killed. Its successor read 0, the app paid again, and the first write then landed.

**Cause.** The gateway accepted until it had no file left, and [KN3](KN3-a-crash-forgot-a-write.md)'s note was allowed to fail in silence.

**Fix.** A write whose note fails is not signed, and gives `unavailable` with the reason. Only a place that has been read-only from the client's start is excused, since an app file in one is usual.
Callers on all of a process's ports share half of its files less 64; the client's links take at most the other half. One past that is refused at once. Over HTTP the request is read first, since a resend must get 504 and not 503.

**Tests.** `TestAWriteThatCannotBeNotedIsNotSent`, `TestIdleCallersLeaveAGatewayTheFilesThatItNeeds` and `TestListenersShareALimitAndAClosedConnectionFreesItsPlace`.

**Cost.** A client on a full disk cannot write, nor can a page whose IndexedDB has failed. A gateway with 1,024 files serves 448 connections. Go raises the limit to the hard one, which is usually far higher.
