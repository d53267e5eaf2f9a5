# R313: an export that was cut inside its first checksum was imported

**How it showed.** A tester of the fronts cut a backup of five keys within the 33 bytes that end its first line. `import --replace` deleted the other four keys, warned afterwards, and exited 0.

**Cause.** Part of a checksum counted as none, and a file with none is taken for one that was written by hand.

**Fix.** A file that ends in part of a checksum is damaged. One that is cut just before it looks like a line written by hand, so `--replace` also refuses a file with neither a checksum nor a last newline.

**Test.** `TestAnExportThatIsCutAnywhereReplacesNothing` cuts at every byte, and failed before.

**Cost.** `--replace` needs `--edited` for such a file. [KN6](KN6-import-took-a-stump.md) has the other modes.
