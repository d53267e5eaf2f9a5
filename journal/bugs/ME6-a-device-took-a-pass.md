# ME6: a backup device could take a member's pass

**Found by** a tester of members, on real peers.

**Showed.** A `--backup` device listed the roster's records, opened an unused invitation, and later paid 999,999 from that member's account. The member had joined, and noticed nothing.

**Cause.** An invitation holds the member's signing key, and its seal was derived from a secret that every device has.

**Fix.** The seal follows from the guest's signing key, which is drawn, and which only the link has. `join` refuses a link of version 0.4, so its member must be reset, which ends the pass that may have been read.
A member who has joined with such a link needs a reset too, and the changelog says so.

**Test.** `TestOnlyItsLinkOpensAnInvitation`.

**Cost.** Unused invitations of version 0.4 must be made again.
