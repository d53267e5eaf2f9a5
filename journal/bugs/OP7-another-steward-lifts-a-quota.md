# OP7: another steward's plain `admit` lifted an app's quota

**Found by** a tester of the operators' tools, on real processes.

**Shows.** One steward admitted an app with 3 MB. Its owner sent the same request to another, whose card had no quota.

**Cause.** A steward knows only her own register, and took an app that was not in it for a new one.

**Fix.** In a council of several, an app that she does not know needs `--quota`, as a replaced key already did.

**Test.** `TestAnotherStewardLiftsNoQuotaUnasked`.

**Cost.** There, a new app needs `--quota` too, if only `--quota 0`.

**Failed.** Peers could be asked for the app's cards. But that needs her root key and a network, and they know only apps that have written.
