# LK3: a door sent an unproved address three times what it got

**Fixed.** A tester of links sent one QUIC packet of 1,200 bytes from a socket that never answered, and got about 3,800.

**Cause.** The door asked for proof of an address only while it was crowded. Until then QUIC's own bound of three times applied.

**Fix.** Every caller gets a Retry first.

**Test.** `TestADoorSendsAnUnprovedAddressLessThanItGot`.

**Cost.** One more round trip for each door that a page opens by WebTransport. That follows from the protocol, and was not measured.

**Not taken.** A credit of bytes for each address would save the round trip, but needs a table that forged packets can fill.
