# LK3: a door sent an unproved address three times what it got

**Fixed.** A tester of links sent one QUIC packet of 1,200 bytes from a socket that never answered, and got about 3,800.

**Cause.** The door asked for proof of an address only while it was crowded. Until then QUIC's own bound of three times applied.

**Fix.** An unproved address is sent fewer bytes than it has sent. At first every caller got a Retry instead, which [cost a round trip](../doors-without-a-retry.md).

**Test.** `TestADoorSendsAnUnprovedAddressLessThanItGot`.
