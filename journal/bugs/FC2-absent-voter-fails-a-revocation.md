# FC2: among phones, one absent public voter made `revoke` fail (also FG5)

**Found by** a tester of [ST11](ST11-revocation-not-everywhere.md)'s fix, on real processes.

**Cause.** That fix asked only voters that accept connections, and placement keeps just f + 1 seats for those.

**Fix.** It reaches the others through relays, as a census does. Their word also settles the publishing itself, which still failed if only f public voters were up (FG5).

**Test.** `TestPhonesConfirmARevocationWhileAPublicVoterIsAway`.

**Cost.** Each member syncs once, and `publish` needs the root key once anything is revoked.
