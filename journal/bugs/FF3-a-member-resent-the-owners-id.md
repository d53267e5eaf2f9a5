# FF3: a member's resend of the owner's payment paid twice

**Found by** a tester of the fixes.

**Showed.** The owner paid for Ada under a drawn id. She sent the same, and it applied again.

**Cause.** [PC12](PC12-the-owner-resent-a-members-id.md)'s fix named only members in their ids.

**Fix.** In an app with members, the owner's name it too.

**Test.** `TestNoMemberResendsAnIDThatTheOwnerDrew`.

**Cost.** A member must draw its own ids.
