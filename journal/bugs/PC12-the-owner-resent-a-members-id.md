# PC12: the owner's resend of a member's payment paid twice

**Found by** a tester who checked a record against every promise.

**Showed.** The owner sent Ada's payment again for her, under the id that her client had drawn. Bo was paid twice.

**Cause.** Each member's ids are its own, so that none can use up another's.

**Fix.** An id that a member's client draws names the member, and any other file refuses it. The manual now says that invented ids are each member's own.

**Test.** `TestNoOtherFileResendsAnIDThatAMemberDrew`.

**Cost.** Such an id is 18 characters longer.
