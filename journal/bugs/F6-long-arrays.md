# F6: one request took 3.5 GB

**How it showed.** A 26 MB transaction of empty ops took the gateway to 3.5 GB before it was refused.

**Cause.** `ParseTxn` decoded every element before anything counted them.

**Fix.** The pass over the tokens that looked for nulls now comes first, and also refuses any array or object of over 512 elements with `too_large`.

**Test.** `TestTooManyOpsAreRefusedBeforeTheyAreAllKept`.

**Cost.** None.

**What failed.** Nothing else was tried.
