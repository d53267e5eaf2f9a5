# ME11: the owner's own write was `denied`

**Found by** a tester of members.

**Showed.** Once in 4,096 new keys, a transaction that also wrote to a members' group was "not sealed with the group's present secret".

**Cause.** The cache of groups was cleared while the request was being sealed. The state that was then read again looked unchanged, so nothing was retried.

**Fix.** Room is made before a request is sealed, and its own groups stay.

**Test.** `TestAnOwnerThatUsesManyGroupsIsNeverDenied`.

**Cost.** A scan may keep 8,192 groups' keys, where it kept 4,096.
