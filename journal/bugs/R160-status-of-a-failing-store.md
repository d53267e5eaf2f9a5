# R160: `Status` hung if the store failed during it

**How it showed.** A phone's app that called `Status` as its store failed never got an answer. If the caller was the peer's own eraser of set-aside stores, `Stop` hung too.

**Cause.** Only the part of `Status` that runs on the loop watched for the failure. The store's warnings try again to delete old files, and a failed store's fence parks whoever does that.

**Fix.** All of `Status` gives way to the failure.

**Test.** `TestStatusReturnsIfTheStoreFailsDuringIt`.

**Cost.** None.
