# TB2: a whole ring's restart knocked at the same sixteen homes

**Fixed.** Every peer asked each of its joining addresses at every start, over TLS, and again if the answer took half a second. Founders that are given none all have the same sixteen. So the upgrade's restart of 40,000 would have sent each of those homes 40,000 handshakes or more.

**Found** in a simulated start, where handshakes were a third of the CPU. The lab gives each peer eight addresses of its own, so no run showed the crowd.

**Fix.** A peer that has a full set of neighbours on its disk knocks only once it has lost them. If they are all silent, that takes 15 s. Peers of a ring of under 97 still knock at every start.

**Test.** `TestARestartedPeerKnocksOnlyIfItsFullTableFailsIt`.
