# TQ5: an officer whose office a restore had ended could still use her invitations

**Concerns** security.

**Found by** a tester of [officers](../officers.md). No release had this.

**Cause.** Only a removal or a reset voided the reserved places.

**Fix.** A restore does so too, before it takes the grant away.

**Test.** `TestARestoreThatEndsAnOfficeVoidsHerInvitations`.
