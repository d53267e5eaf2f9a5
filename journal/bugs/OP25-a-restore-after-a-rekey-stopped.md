# OP25: after a rekey, a restore of an app that was over its quota deleted every balance and then failed

**Found by** a tester of the operators' tools, on real processes.

**Showed.** `import --replace` took the accounts away, and was then denied the deletions that would have made room, on every run.

**Cause.** [OP19](OP19-a-rekeyed-app-could-not-delete.md).

**Fix.** With that and [OP26](OP26-a-restore-made-room-too-late.md) mended, no step of a restore needs room until it has made all that it can.

**Test.** `TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey` failed before.
