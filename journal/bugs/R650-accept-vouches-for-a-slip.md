# R650: `accept` gave a mistyped app file a checksum

**Fixed.** With a checksum the file was never checked again, so it called sound keys absent and spoilt values.

| Way to a checksum | Now |
|---|---|
| One key that the file had made bore it out | `accept` reads every key |
| `accept` recorded the newest secret, and then took that record as proof | It checks first |
| The app was empty, or the copy was made before its admission | It is checked too, and an empty app needs `--secrets-compared` |
| `rekey --also` took a secret from a file with no checksum | The merged file has none until it is accepted |

`accept --app FILE` also checks a file that has a checksum, in case 0.3 gave it wrongly.

**Tests.** `TestAcceptGivesNoChecksumToAMistypedFileThatHasBeenInUse`, `TestAcceptGivesNoChecksumToAMistypedNewestSecret` and `TestAnAppWithNoKeysBearsNoFileOutForGood`.

**Cost.** A search of the whole app, with every arc up.
