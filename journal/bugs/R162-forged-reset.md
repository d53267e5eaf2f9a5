# R162: anyone who had seen a packet could end its session

**How it showed.** A Reset of ten bytes, with the session's number from any packet's header, ended the session at once. Whatever was half sent began again, so a stream of them could keep a large message from ever arriving.

**Cause.** The sender of a true Reset has no keys for the session, so nothing sealed it.

**Fix.** A peer signs its Reset with its card's key, over the session and its run. That is believed at once if the run is not the one that shook hands. Any other Reset only marks the session, which ends if it then falls silent; a sealed packet clears the mark.
The run matters because a peer will sign for any session that it does not know, such as one whose Hello is still on its way.

**Tests.** `TestAForgedResetDoesNotEndASessionThatWorks`, `TestAnUnsignedResetEndsASessionThatFallsSilent`, `TestOnlyTheOtherEndCanSignAReset`.

**Cost.** A Reset has 72 more bytes, which earlier releases ignore. It goes unsigned if the packet that it answers was smaller. An unsigned one, or one for a session that lapsed with no restart, takes two timeouts to be believed: about 150 ms more.

**Not taken.** Waiting for silence after every Reset needs no signature, but slows the first request after each restart.
