# R1200: waiting votes spread an outage

**Open.** Lying coordinators can make many contended writes across their arcs time out.

**In full.** If coordinators hide deadlocks from each other, many contended writes across their arcs time out. Nothing is lost.

**Concerns** apps.

That is what is left of this: while one arc was out, gets failed on a key that shared no transaction with that arc.

An outage leaves intents in other arcs. Each younger vote that met one waited for 1.2 s, on every attempt, and held its own intents elsewhere meanwhile.
Of a third key's 137 gets, 20 failed. None had while such votes were refused at once. Deadlocks lasted as long when a coordinator did not tell of them.

**Fix.** Once one older intent has kept votes waiting for nearly that long, they are refused at that key, as before, until 10 s after its end. No get fails.
Deadlocks under a silent coordinator are only eased: of 58 contended writes to two values, 4 failed before votes waited, 29 after, and 21 now.

**Test.** `TestAnOutageDoesNotSpreadThroughTheVotesThatWaitBehindItsIntent`. `TestContendedWritesCommitThoughNobodyTellsOfDeadlocks` shows what is left.

**What failed.** These are failures of writes to two values, on four seeds. None of the changes was kept.

| | No arc tells, of 278 | One does not, of 278 | No fault, of 278 | Half as many again, with one silent, of 399 |
|---|---|---|---|---|
| As it is | 121 | 11 | 0 | 166 |
| Never wait for an older intent | 41 | 0 | 0 | 246 |
| Ask the arcs in the ring's order | 41 | 26 | 25 | 225 |
| Call a key stalled after 400 ms | 19 | 0 | 0 | 184 |

On 32 seeds the last only took the first column from 26% to 16%. Under the heavier load with no fault, it failed 112 against 98.
