# R112: a peer that reached nobody gave no warning

**How it showed.** A new peer with no way to its ring had, after 80 s, no warning in `status` or in its log.

**Cause.** Every warning about the network was of an arc that the peer holds, or of peers that it had once reached.

**Fix.** A peer with no arc and no live peer in its table says so.

**Test.** `TestANewPeerThatReachesNobodySaysSo`.

**Cost.** None.

**What failed.** Nothing else was tried. `/healthz` stays 200, since it speaks only of a voter's duties. A peer whose advertised port is closed still votes, by dialling out, and nothing tells its owner.
