# R942: one address could name any number of relays

**Fixed.** A peer that was given an address with 2,000 relays, all at one stranger's socket, sent 2.4 MB of handshakes. Invitations, and the hints that stewards and restarted voters take, had no bound on length.

**Concerns** volunteers.

**Fix.** The one function that reads such an address takes its first 32 relays, which cost 46 kB in the same test.

**Test.** `TestAFalseAddressCannotHaveItsReaderFloodAStranger`.
