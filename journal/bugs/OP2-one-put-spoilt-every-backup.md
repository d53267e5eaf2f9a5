# OP2: one put by a limited device made every backup unrestorable

**Found by** a tester of the operators' tools, on real peers.

**Showed.** In an app without members, a device of one group put `.ringcohort/member/{g}`. Exports succeeded, and every import refused them.

**Cause.** That prefix is reserved only in apps with members, but an import took such a key in any file for a member's record.

**Fix.** The export of an app without members marks such a line `"plain"`, and an import goes by that. To refuse the put would not do, since a device can be altered.

**Test.** `TestAKeyThatIsNamedLikeARecordSpoilsNoBackup`.

**Cost.** None. An earlier export with such a line still needs it deleted, and the error now names the key.
