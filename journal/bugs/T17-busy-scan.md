# T17: a ledger in use could not be scanned

**How it showed.** At 60 transfers a second, 11 of 14 pages timed out.

**Cause.** A page needed an instant with none of its 100 keys locked, and a waiting scan held back intents only on its cursor's key.

**Fix.** Under rules 5 a page ends before a locked key, unless that is its first. A waiting scan holds back intents on the key that stops it.

**Tests.** `TestALedgerInUseCanBeScanned`.

**Cost.** Pages of a busy app are short.

**What failed, or is left.** A group's listing is not cut short, since callers take a small group's one page for one instant. It already holds back intents on the whole group.
