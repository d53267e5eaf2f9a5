# A last reading, of the fixes that nobody else had read

This reading is model-made, by a reader that wrote none of the fixes. It was short, and on a busy machine. Only R92 was tried with new tests; the rest were read.
It found no new loss, wrong answer or stop, and no fix to undo. It found one older bug, [R29](bugs/R29-ages-by-unequal-clocks.md), which is open.

| Fix | Asked | Answer |
|---|---|---|
| R92 | Is it deterministic? | Yes. It uses only the block's time and the stored timeline, and only under rules 5 |
| R92 | Does it starve older transactions? | With true clocks, 16 runs gave the same counts and times with it and without. In a standstill they starve either way, which is R29. It does cost a lone write among eight readers there: 91 of 160 commit, against 110. The readers' failures fall from 340 to 25 |
| R33 | Can a true successor halt a voter? | No. Its handoffs are above the voter's height, and a holding that commits its own ending is replaced at once |
| R33 | Does it miss a fork that was caught before? | Yes, a shorter rival that split before the voter's epoch, and whose path skips that epoch. It is two or more epochs ahead, so this is within [R32](bugs/R32-backups-of-an-earlier-epoch.md). The manual now says so. No test has this case |
| G4 | Can empty blocks cost an honest coordinator its role? | They are dated by the same clock as the others, and it still takes four swings of 15 s, each within 30 s of the last |
| G2 | Can a window leak when an app sends what a peer sent first? | No. An entry leaves the windows that it was counted in. Under a flood a voter may now relay twice as much |
| R68 | Can an empty query panic it? | No. Those are refused first. A small batch with the first get and the length of a large one may wait as if it were large, until it has been run |
| R93 | Can it reopen the window with no pause? | Only if the planner's timer is over 17 s late. It lengthens invitations and shortens none, so nobody is passed over sooner |
| R24 | Can a false "ready" pass a nearer peer, or hints cause a flood? | No. Only a candidate is kept for it, and a hint brings at most one question in 4 s to a peer that answers |
| R28 | Is `settles` as strict? | It only adds a way to fail |
| R22 | Is `settles` as strict? | It excuses one more peer: one with no room once its copies are whole. The product counts room in that way (`burdenBeside`), so the old demand was wrong. The count of short arcs uses the same rule, and changes with it |

Two later changes were checked in the same way, with tests.

| Change | Asked | Answer |
|---|---|---|
| P3's ballast | Can it deadlock, race or underflow? | None was found. No lock is held across a write, and each subtraction is bounded or undoes its own addition |
| P3's ballast | Can a store run out of room where d6ef6ac's did not? | Yes. Another program gets about 10 MiB before it is noticed. On a model disk where it took all free room after every file write, a new store failed after 34 to 44 overwrites of 500 kB, and d6ef6ac's after 44 to 59 (ten runs each). After every eighth file write, the new store lasted no less (three runs each). No test holds this case |
| P3's ballast | Can its tests fail by chance? | Neither did in 40 runs, 25 of them with the race detector. The first counted 35 to 41 refusals, of 200 allowed. The second lost 12,160 KiB each time, of 12,288 allowed, and by its arithmetic no pause takes that above 12,224 |
| The race run | Is a test weaker? | Hardly. The same packages run, but `TestUnsignedCheckpointsCostLittleToRefuse`, which starts no goroutine, now runs only without the race detector. Its limit is the same |
| The race run | Is `sync.Pool` the only reason for that test's excess? | Yes. It allocates at most 3.8 MB without the detector and 15.8 MB with it, and 3.8 MB with it again once the pool's random drop is taken out |
