# R221: another app's large intents kept a snapshot from being taken

**How it showed.** Beside 40 intents of 1 MiB of another app's, a pin stayed draining for good. Each of the export's four tries held its own app's writes back to the end, and it then had no snapshot.

**Cause.** Each step looked for the app's intents from the start, and gave up after 32 MiB.

**Fix.** The pin keeps a cursor. No new intent of the app's can lie behind it, since one would have ended the pin.

**Test.** `TestAnotherAppsIntentsDoNotKeepAPinFromBeingFixed`.

**Cost.** One more field in a pin, and one more step, and so a longer hold, for each 32 MiB of intents.

**What failed.** On paper, the app's count of reserved bytes: it begins afresh at a split, so it can be 0 beside an intent.
