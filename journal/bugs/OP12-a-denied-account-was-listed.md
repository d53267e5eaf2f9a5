# OP12: after a restore, the roster showed an account that its member was denied

**Found by** a tester of the operator's tools, on real peers.

**Showed.** A member with money was removed, the app exported, and the member invited again. After `import --replace` it could not pay, yet `member list` was unchanged.

**Cause.** A removed member's account stays in its entry, with no grant. The restore kept the present pass and those terms, and rightly gave no grant.

**Fix.** Such an account is listed with a budget of 0, as a closed one is, until `account open`.

**Test.** `TestTheRosterShowsAnAccountThatARestoreLeavesUnusable` failed before.
