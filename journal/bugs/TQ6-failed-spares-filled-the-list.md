# TQ6: each spare that failed used up one of a member's 8 places

**Found by** a tester of [spare passes](../officers.md). No release had this.

**Cause.** It stayed in the lists that it had reached, and was senior to the only pass that could have taken it out.

**Fix.** A spare is first listed everywhere as the most junior, and taken out again if that fails. Only then does it move up. A signal that is lost in that second step still costs a place.

**Test.** `TestSparesThatAGroupRefusesUseUpNoPlaces`.
