# CR6: a member that missed a split waited for the half that was out

**Found by** a tester of the core, on real peers.

**Showed.** A member was off through a burst and a split. The lower half was out when it came back, and it never copied the upper.

**Cause.** A holding made for the first part that it heard of, and for no other until that copy had ended.

**Fix.** At each upkeep, one that has no vouched copy under way turns to another part in which the peer has a place.

**Test.** `TestAMemberThatMissedASplitJoinsTheHalfThatServes`.

**Cost.** It may still wait 30 s.
