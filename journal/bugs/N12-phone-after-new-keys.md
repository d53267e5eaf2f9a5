# N12: a phone stopped keeping its session open

**Showed.** After a busy change of keys and a quiet minute, nothing reached it.

**Cause.** It kept open only sessions that it had dialled, and the other end had dialled this one.

**Fix.** It keeps open whichever it uses. Once such a session is quiet it dials its own, since the other end drops one that it dialled after two minutes.

**Tests.** `TestAPeerBehindNATStaysWithinReachAfterABusyChangeOfKeys`.

**Cost.** One more handshake in that case.
