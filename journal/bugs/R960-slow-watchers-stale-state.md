# R960: a slow watcher was given a state older than its last yield

**Fixed.** The first pushed watch kept the newest state for a loop that was busy. A program that wrote the key inside its loop could then be given the state from before its own write. No release had this.

**Concerns** apps.

A watcher is now served only by a read that began after it asked for the next state. If the shared watch has moved on meanwhile, that costs one check of the version.

`TestASlowWatcherIsNotGivenAStateThatItHasOverwritten` failed without the fix. `TestEveryFrontKeepsItsPromisesWhilePeersAreKilled` relies on the same rule, and puts a watch's states in its history.
