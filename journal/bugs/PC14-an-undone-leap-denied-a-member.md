# PC14: after a leap of the clocks was undone, a member's payment was `denied`

**Found by** a tester who checked a record against every promise.

**Showed.** One or two members of eight were told that the request was dated too far ahead.

**Cause.** Every attempt kept the first one's `Born`, which went by the leap.

**Fix.** `Born` is dated afresh if it lies over half an hour after the attempt. A call may go back that far only when none of its earlier attempts can apply.

**Test.** `TestAWriteAfterAnUndoneLeapIsBornAfresh`.

**Cost.** None was measured.
