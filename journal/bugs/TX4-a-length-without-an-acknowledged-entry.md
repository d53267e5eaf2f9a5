# TX4: a write gave a collection's length without an acknowledged entry

**Fixed.** A tester of transactions inserted an entry across arcs, waited for its acknowledgement, and trimmed the one before it. In 20 of 943 rounds the trim gave a version and a length of 0.

**Cause.** A trim or insert passes pending inserts. Its result hid the length only if it was itself pending.

**Fix.** Under rules 7 it has no version and no length while another insert holds the key, as after an add in escrow. An insert still gives its entry's id.

**Tests.** `TestAWriteGivesNoLengthWhileAnotherInsertIsPending`.

**Cost.** A caller that needs the length of a busy collection must get it.
