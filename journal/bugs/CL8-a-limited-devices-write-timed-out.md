# CL8: a limited device's write outside its groups timed out

**Fixed.** Two testers of clients saw it in apps with members. The write ended `unavailable`, and not `denied`.

**Cause.** The client first asked for the group's secrets, which its card may not read, and waited for an answer.

**Fix.** It asks only about the groups on its card. The write is then denied, unsent.

**Test.** `TestALimitedDevicesWriteOutsideItsGroupsIsDenied`.

**Cost.** None.
