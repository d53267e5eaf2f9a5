# R498: an import that had changed keys exited 75, which says that nothing changed

**Found by** a tester of the clients, on real peers.

**Showed.** `import --replace` had deleted 20 keys when it got Ctrl-C, and exited 75 in 3 runs of 8. With 76 it advised a request id, which `import` does not take.

**Cause.** The import's error was that of whichever request stopped first, often a read.

**Fix.** Once any write has or may have been applied, `unavailable` becomes `outcome_unknown`. No error of an import names a request id.

**Test.** `TestAnImportThatStopsHalfwayIsNotCalledUnavailable`.

**Cost.** A script that reruns an import on 75 must do so on 76 too, as it already had to after a lost write.
