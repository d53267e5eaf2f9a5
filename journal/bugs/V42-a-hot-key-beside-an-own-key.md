# V42: a script on a hot key failed if it also had a key of its own

**Fixed.** 25 times a second, a script took a seat and wrote its buyer's ticket. Under half of 375 were sold. Now all are.

**Cause.** Transactions shared a draft only if their sets of keys were equal ([V26](V26-hot-multi-was-refused.md)).

**Fix.** One joins the line that is using any of its keys. A draft takes as many as fit in 128 keys.

**Test.** `TestScriptsThatShareOnlyAHotKeyDoNotDefeatEachOther`.

**Cost.** Scripts that only read a common key share a line too, since `KEYS` does not say which are written. They then pass at most 127 for each read and commit. At first they also [shared an outage](TE4-a-line-spread-an-outage.md).
