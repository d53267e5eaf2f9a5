# R311: `import --replace` with a mistyped old app file deleted every key

**How it showed.** A tester of the operator's tools gave `import --replace` a file with no checksum and one wrong digit. It deleted the app's five keys, wrote the backup under the wrong secret, and exited 0.

**Cause.** Scans and deletes by blinded name were not [vetted](R2-old-app-files.md), so that junk could be cleared. To a mistyped file every key is junk. Once they were gone, any secret suited the app.

**Fix.** Scans and every transaction are vetted. A delete by blinded name needs the same proof as any write, or a slip in only the newest secret would still delete sound keys. Only the record of rekeys can be written with less.

**Tests.** `TestAMistypedFileWithNoChecksumReplacesNothing` and `TestASlipInTheNewestSecretDeletesNothingAsJunk` failed before.

**Cost.** An old file of an app that has nothing but junk cannot clear it until `accept --secrets-compared` has given it a checksum.
