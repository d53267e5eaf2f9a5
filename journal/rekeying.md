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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

The new file has a new sealing secret, which old files lack. It starts sealing with it once every older key is revoked.
Until it has heard of that, each write first asks its arc, which takes a round trip. To record it in the file, repeat steps 3 and 4 with the same request.
In an app with members, that `accept` also renews every group's secret, and each member must be reset. A reset, a grant, `account open` or `import --replace` renews its groups' secrets at once, which shuts old files and passes out of them.
Once the old key is revoked, only the app's own file can write to a group that has not been renewed.
Values keep their old seal until they are written again, and the names of counters and lists until they are deleted. To leave the old secrets behind altogether, export, import into
a new app, and delete the old keys.

A write that an arc remembered under rules 3 or 4 gets `outcome_unknown` if it is resent after the secret has changed.

| Where it lingers | For at most |
|---|---|
| The remembered result of a transaction that read it, or a snapshot whose reader died | about 100 minutes |
| Blocks kept for holders that lag | about 30 minutes |
| A spare copy, which catches up before each purge or is erased | 1 hour, and it may put the purge off by 30 minutes |
| The store's files, which each peer purges twice a day | 12 hours after the above |

Erasing takes longer on a peer that is off or cut off, that keeps a copy which the arc may not descend from, or has set a damaged store aside and not yet caught up, while an arc that the transaction touched is out, and by one more purge if the peer is
still serving a copy that began before the deletion. Files are deleted, not overwritten, so the device may keep the bytes. A dishonest
holder can keep whatever it was given, and only the seal protects against that.
