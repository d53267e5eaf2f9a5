# R1162: one address could shut a door

**Fixed** before any release. A stranger with no card could keep every place for new WebTransport callers, at 256 handshakes a second. Pages were refused, and an HTTPS page then leaves that door alone for five minutes.

**Concerns** apps.

**Fix.** An address may have no more places than are left free. That alone let eight addresses take all, each half of the rest. So when none is free,
an address with no place now takes one from whichever has most. Every caller has [proved its address](LK3-the-door-amplified.md), and an IPv6 /48 counts as one.

**Tests.** `TestOneAddressCannotTakeEveryPlaceAtADoor`, `TestEightAddressesCannotTakeEveryPlaceAtADoor`.

**What is left.** A flood from as many networks as the door has places, 48 to 256, still fills it.
