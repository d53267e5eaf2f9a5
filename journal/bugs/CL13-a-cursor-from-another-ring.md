# CL13: a cursor from an app's earlier ring hid changes for good

**Found by** a tester of watches and changes, on real peers.

**Showed.** An app was exported, admitted to a new ring with the same keys, and imported. Its saved cursor gave empty pages and no `reset`, so the copy stayed wrong.

**Cause.** A cursor names its arc's history, which was 0 in every arc that had never been recovered, in any ring.

**Fix.** That history now comes from the ring's id.

**Test.** `TestACursorFromAnotherRingStartsAgain` failed before.

**Cost.** A cursor of version 0.4 gets one `reset`, and so does one each time that it passes between clients of the two versions. A tester showed that a reader which alternates between two such gateways never finishes (FM5). The changelog gives the step: upgrade them together. Version 0.4 takes no cursor with more in it, so there is no other place for the ring's id.
