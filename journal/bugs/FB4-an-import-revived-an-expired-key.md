# FB4: after clocks stepped back, an import brought an expired key back

**Fixed.** A tester of the fix of [PC11](PC11-an-undone-leap-erased-new-keys.md) found it, and no release had it. A key expired, all clocks stepped back 40 s, and an import gave it its value again.

**Cause.** That fix forgot passed dates for every write, since an arc could not tell a backup's date from a new one. The test of this case had been narrowed with it.

**Fix.** An import marks its dates, and those stay passed as under rules 6.

**Tests.** `TestAnImportCannotBringAKeyBackUnderSlowClocks`.

**Cost.** The `import` of version 0.4 marks nothing, so it can do this on an arc with rules 7. Marking all other dates would make their resends differ between releases.
