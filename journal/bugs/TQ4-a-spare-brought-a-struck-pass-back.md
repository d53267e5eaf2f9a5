# TQ4: making a spare brought back a pass that had just been shut out

**Concerns** security.

**Found by** a tester of [spare passes](../officers.md), in 9 of 33 races on real peers. No release had this.

**Cause.** A senior pass read its list, and wrote it back with no check, so that no thief could hold it up. The model had one honest pass.

**Fix.** Only a take-over writes with no check, since its list ends with the pass that sends it. One that meets a senior's change reads again.

**Test.** `TestASpareThatRacesATakeOverBringsNoPassBack`, and the model's variant `BLIND_SPARE`.
