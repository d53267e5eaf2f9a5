# FC2: among phones, one absent public voter made `revoke` exit 75

**Found by** a tester of [ST11](ST11-revocation-not-everywhere.md)'s fix, on real processes.

**Cause.** That fix asked only voters that accept connections, and placement keeps just f + 1 seats for those.

**Fix.** It reaches the others through relays, as a census does.

**Test.** `TestPhonesConfirmARevocationWhileAPublicVoterIsAway`, in which the super-majority needs a phone. The first case takes several arcs, and was run again on real processes.

**Cost.** Each member syncs once, and `publish` needs the root key once anything is revoked.
