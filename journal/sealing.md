# Sealing values and blinding names

Holders are strangers, so nothing readable may reach them, and yet they must place, order and add to what they hold.

## Choices

**Names: HMAC-SHA256, cut to 128 bits.** A plain hash would let a holder test guesses such as `member/ada`. A deterministic
cipher would make the separate sealed name unnecessary, but would put up to 1 KiB into every stored key and lock, in place
of 32 bytes. So names are blinded to a fixed size, and a sealed copy is stored once for listings. Request ids are
blinded too, since apps put order numbers in them.

**Values: XChaCha20-Poly1305 with random nonces.** Many devices seal under one key without talking to each other, so nonces
must be random. AES-GCM's 96 bits allow 2^32 messages a key, which 25,000 writes a second would use up in two days;
192 bits have no such limit, and ChaCha needs no AES instructions on a phone. Each blob grows by 41 bytes.
Since [R372](bugs/R372-resend-before-the-revocation.md) a rekeyed app's nonces have 128 random bits and a note, which is still ample.
Nonces come from the host's generator: the operating system for every draw in the product, and the seed in the simulator. It was
first a ChaCha8 seeded once, which every clone of a virtual machine would repeat.

**Binding.** The associated data is the use (value, item or name), the generation, the app and the blinded key. An item is not
bound to its id, which the cohort gives only later. Order and freshness rest on the cohort's signatures, not on sealing.

**Two secrets.** The blinding secret fixes where keys lie and can never change. The sealing secret can, so it has a generation,
which each blob names. `rekey` adds one, and nothing seals old data again.

## Rejected

- A sealing key for each group, so that a limited device holds only its own. It would be stronger, but the device would need
  a blinding key for each group as well, and a scan would need to know a key's group before unsealing its name. Voters
  enforce a device's limits instead, and the manual says what that leaves open.
- Padding. Lengths leak, and the manual says so.

## Cost

On one core of a shared Xeon, blinding a name takes 0.21 µs and sealing 1 KiB takes 1.9 µs
(`go test -bench . ./internal/client`). The alternatives above were argued, not measured.

## Entries that cannot be unsealed

A device has the app's secrets, and voters check only the blinded group. So it could seal another group's name as a label, or store
junk that failed every scan. A label now counts only if it blinds to the name that it is stored under, and the rest are reported apart.
Storing names that voters could check would need a proof about an HMAC, so junk cannot be kept out, only shown and deleted.

Junk that names a later generation looks just like data that a newer file sealed. Refusing the export would let any device stop backups,
and exit 0 would pass off a partial copy as whole. So the export is written, and exits 1. A key that a device gave a junk label
stays out of listings, and reported, until it is deleted or, [under rules 5](bugs/R352-names-under-a-lost-secret.md), written again with a label of that length.
