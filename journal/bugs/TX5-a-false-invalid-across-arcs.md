# TX5: a guarded op across arcs ended `invalid`, though its key suited it whenever its check held

**Fixed.** A tester of transactions changed a flag in one arc and a key's kind in another together. 9 of 494 adds that checked the flag were told that the key holds a value, which is final.

**Cause.** The arc that found the wrong kind took no lock, so its vote and the check's were of two instants. It also stored its failure at once, so a later attempt repeated a stale one.

**Fix.** Under rules 7 that arc still says no, and also locks its keys with an intent that no evidence can commit. The failure is stored only by the resolution, once the other arcs have voted. Clients and finishers resolve that arc too.

**Tests.** `TestAnUnsuitedOpKeepsItsKeyAsItIsUntilTheOtherArcsHaveVoted`, `TestNoEvidenceAppliesTheOpsBeforeAnUnsuitedOne`.

**Cost.** Such a transaction holds its keys as one that commits does. A client of version 0.4 sends that arc no resolution, so a shortcut or the finisher frees them, after up to 1.5 s. That was not measured.

**Rejected.** The arc could wait until it is shown the others' yeses, and then judge the kind. Two arcs that each have an unsuited op would wait for each other.
