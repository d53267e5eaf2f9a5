# OP22: after two lost rekeys, an app with members could write to none of its groups

**Found by** a tester of the operators' tools, on real processes.

**Showed.** `accept --other-file-lost` exited 0, and then writes, resets and restores were `denied`.

**Cause.** The lost files had taken the groups to generation 3, and the new file had 2. A group's generation never goes back.

**Fix.** That `accept` reads every group's generation, and draws a secret for each one that the file lacks.

**Test.** `TestAnAppWithMembersCarriesOnAfterTwoLostRekeys` failed before.

**Cost.** In an app with members it scans the app, so every arc must serve.
