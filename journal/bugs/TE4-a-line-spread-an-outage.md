# TE4: a shared line spread one arc's outage

**Fixed.** After [V42](V42-a-hot-key-beside-an-own-key.md), one caller's script with a key in a lost arc failed 397 of 493 scripts of others, whose keys were all in sound arcs.

**Fix.** A transaction on several groups reads a version in each before it joins a line. A shared draft that is `unavailable` is halved if its callers' keys differ.

**Test.** `TestAnotherCallersLostArcFailsNoScriptOnSoundKeys`.

**Cost.** One more round trip for such a transaction. An arc that goes silent after that read still fails the draft under way.
