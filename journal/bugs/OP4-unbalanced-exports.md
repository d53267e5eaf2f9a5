# OP4: after a recovery that lost half of a payment, exports succeeded and none could be imported

**Found by** a tester of the operators' tools, on real peers.

**Showed.** A currency summed to -112. Each export exited 0 and replaced the last good one, and every import refused the whole file. So it did with an export that lacked an arc.

**Cause.** Only the import summed the currencies, and nothing lifted its refusal.

**Fix.** The export sums them, and looks for accounts that an unfinished restore has left missing. If it finds either, it says so in the file's first line, keeps the last whole file, and exits 4.
An import takes such a file if its checksum holds, and `--replace` wants `--edited` too. The difference goes to an account that no member has, so the sum is 0 again.
A file that lacks arcs has its other keys imported even if its accounts are not the app's.

**Test.** `TestAnExportWhoseBalancesDoNotAddUpFailsAndCanStillBeImported`.

**Cost.** The export of an app with members reads its sorted lines once more. It was not measured.
