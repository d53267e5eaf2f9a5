# Changing an app's keys without splitting its data

**Problem.** A rekeyed file sealed with its new secret at once, so its first write broke the old file's reads, in the very order that the
manual gave for no downtime. Two rekeys from copies of one file drew different secrets for one generation, and neither read everything.

The new secret exists to shut out a thief who has the old file and a holder's copy. The options were argued, not measured.

| When to start sealing with it | Verdict |
|---|---|
| At once | The fault |
| At a further command | Safe, but everyone who forgets it keeps the leaked secret |
| When a checkpoint has revoked every older key | Chosen. Old files can read nothing by then, and devices switch by themselves |

A client that has not yet heard of that checkpoint seals with the old secret. That costs secrecy for those values, and never data.

| For two rekeys | Verdict |
|---|---|
| Derive the new secret from the old file | Both agree, and so does the thief |
| Keep it on the ring, sealed with the old one | The thief's holder has that too |
| The steward refuses the second | Another steward does not know of the first |
| The ring keeps the newest secret's fingerprint, and `accept` demands that secret | Chosen. It also catches a rekey from a stale backup |

The price is that `accept` of a rekeyed file needs the ring. Files that the first release rekeyed left no fingerprint, so a keyring now
tries every secret of a generation, and `rekey --also` merges two files.
