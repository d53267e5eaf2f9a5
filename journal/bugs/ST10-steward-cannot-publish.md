# ST10: a steward whose admission key was revoked could not publish

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** She gave the last signature to a phone's revocation. No peer confirmed it, and the phone still wrote.

**Cause.** She visited the ring under the revoked key whenever she had anything unpublished.

**Fix.** Once that key is revoked she always visits under her root key. That deletes the special case.

**Test.** `TestAStewardWhoseAdmissionKeyIsRevokedStillPublishes`.

**Cost.** None.
