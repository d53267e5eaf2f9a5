# ME9: a member could use up another's budgets (also D3)

**Fixed.** A reader of the design found that a captured arc could, and a tester of members that any member could. After 6,000 unsigned probes that named Ada, she could neither post nor pay.

**Cause.** A probe or a resolution may store the mark of a refusal. That was billed to whichever member the transaction named, though nobody had signed it.

**Fix.** Under rules 7 a request's memory is billed only in a vote, which is signed, and only if its pass has a right in the arc. Other marks have the bounds of their app's hearsay.
Under any rules, a voter refuses an unsigned step that names a member and comes from another member, a device or another app.

**Tests.** `TestOnlyASignedStepBillsAMember`, `TestNoMemberOrOtherAppFollowsUpAMembersRequest`.

**Cost.** None that was measured.
