# F13: two guards meant something wider

**How it showed.** `device --group '{members}ada'` granted all of `members`. `Max` on a transfer bounded the payer.

**Cause.** A group's name was cut down to its tag. `Max` always set the first op.

**Fix.** A group with text outside its braces is refused, for devices and for listings. `Max` bounds the last op, which in a transfer is the payee.

**Test.** `TestADeviceGivenOneKeyDoesNotGetItsWholeGroup`, `TestMaxOnATransferIsHonouredOrRefused`.

**Cost.** `list '{members}ada'` is now an error.

**What failed.** Nothing else was tried.
