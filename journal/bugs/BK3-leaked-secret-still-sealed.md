# BK3: in an app with members, the leaked secret still sealed after its revocation (also ME5)

**Found by** a tester of backups and one of members, on real peers.

**Showed.** After every step of a rekey, the old secret opened new values in a group whose members had all left, and each device's first write to a group that never had any.

**Cause.** A group's secret changed only when one of its members was reset. And a request that heard of the revocation on its way out was not sealed again if the app had members.
The same causes reached a roster's entries, a group that was granted after the rekey, and notes to a member who had been removed or not yet reset.

**Fix.** No client seals with a generation from before its file's own. Voters deny such a write, unless they know it as a resend. The app's own file then renews the group's secret, and sends it again.
A grant renews it too, and `accept` renews every group's once the old key is revoked.

| Option | Why not |
|---|---|
| Refuse in the client | A resend of a saved write would be told that it had failed |
| Only renew at `accept` | An owner who revokes last need not run it again |
| Renew at the first `accept` | The old file's devices would stop before the revocation |

**Tests.** `TestALeakedSecretSealsNothingNewForMembers`, `TestAGrantAfterARekeyGivesItsGroupANewSecret`, `TestAcceptRenewsEveryGroupOnceTheOldKeyIsRevoked`.

**Cost.** Until such a group is renewed, a device's write to it is `denied`, and so is a member's note to such an account. That `accept` reads every name of the app. Neither was measured.
