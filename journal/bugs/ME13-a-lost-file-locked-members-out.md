# ME13: after `--other-file-lost`, members could not get back in

**Found by** a tester of members, on real peers.

**Showed.** A rekeyed file reset one member, and was lost. With its replacement, `member list` and that member's reset were denied, and the reset of another in the same group never finished.

**Cause.** Any unreadable record failed the whole call, and nothing could overwrite it.

**Fix.** A file that knows of a loss lists such an entry as unreadable. `reset` or `invite` replaces it. A rotation deletes the grants that the lost file gave.
The export no longer advises a delete that is refused.

**Test.** `TestMembersGetBackInAfterTheFileThatResetOneIsLost`.

**Cost.** The entry alone had the member's address and rights. So it begins again with neither, and the reset says so. The owner can pay from the old address.

**What failed.** At first `remove` deleted such an entry. A tester showed that this ended no right, and that a restore undid it (FF1). It is now refused. Only revoking the lost key ends that file's passes.
