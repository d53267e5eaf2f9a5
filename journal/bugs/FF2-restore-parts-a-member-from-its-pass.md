# FF2: a restore parts a member from its pass

**Open.** After `import --replace`, a member whose address differs in the backup has no rights until it is reset. The import names it.

**In full.** If a backup has a member at another address than the app does, `import --replace` leaves its pass with no rights until it is reset. The import names those members.

**Concerns** apps.

**Found by** a tester of the fix for [ME13](ME13-a-lost-file-locked-members-out.md), on real peers.

**Cause.** The member gets the file's address, which its money and its posts have. A pass names one address for good.

**Tests.** `TestAPassOutlastsARestoreThatChangesItsMembersAddress` shows it. `TestARestoreNamesTheMembersWhoseAddressesItChanges` has the way out.

**Rejected, on paper.** The import could rewrite the file's address as the present one, in authors, accounts and histories. But apps keep addresses in their own keys and values too, and those would then name nobody, with no warning.

A lost file's grant to the old address's account also stays unreadable, so exports warn of it until `--replace --unreadable` deletes it.
