# GW10: of two `--prefix`, `--keep` or `--ttl`, the last won

**Fixed.** A tester of the gateways noted that these flags could be given twice. Each decides what is deleted, so they are now refused then, as the other guards are. It costs nothing else.

`TestAnOwnersSlipsLoseNothing` shows it.
