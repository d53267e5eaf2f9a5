# S2: newcomers that missed their own handoff came back blank

**Showed.** Seven ready newcomers were cut off for 3 minutes as the block that seated them was proposed. Afterwards all 19 voters ran, with sound disks, and only 12 could vote. The arc never served again.

**Cause.** Whether a peer was blank lived only in one cohort's safety record. The visit ran out, `drop` erased the record, and the next copy found no older holding and began blank, like a wiped voter.

**Fix.** Each holding that is given up, at a drop, a replacement or an epoch's end, leaves a note unless it was blank: the last cohort in which the peer can have signed for that stretch.
A copy begins whole if the notes that cover it all name an earlier epoch, or this one with no seat in it. A store that finds that it has lost writes deletes every note. The code is `node/history.go`.

**Test.** `TestNewVotersThatMissTheirHandoffStillCount`; `TestLostWritesVoidWhatAPeerKnewOfArcsThatItGaveUp` for the other side.

**Cost.** One small record for each arc ever held. A whole home that is restored with such a note counts against f, as one with the holding itself always did.

**Not taken.** A note with no epoch. It would vouch for a second copy of an epoch in which the peer had voted.
