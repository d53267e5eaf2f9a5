# NE1: the lab's real pages took a round trip more than real ones

**Fixed.** On real processes a page's typical first write took 700 ms, and its first read 520. The simulator gave 580 and 390. Every figure for pages on real hosts before this fix has that extra round trip.

**Concerns** the lab.

**Cause.** The lab wraps each peer's node, and the wrapper lacked the optional method by which a door answers lookups in its handshake. The page then asked again over the open link, as it does when a door is busy, so nothing failed.

**Found** because a page's first read took two round trips more than a phone's, where the design says one. A profile of the peers had no sample in that code.

**Fix.** The wrapper passes the call on. The write then took 571 ms, from 680, and the read 406, from 504.
The lab's pages also used to try UDP first and open later connections with TLS. They now use the doors' handshake alone, as the wasm client does.

**Test.** `TestAWrappedPeerStillAnswersLookupsInAHandshake`.
