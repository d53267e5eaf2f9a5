# KN9: a mistyped file overwrote a sound key while another arc was out (also J8)

**Found by** a tester of old suspicions, on real peers.

**Showed.** A gateway with a mistyped file and no checksum had found its app empty. With an arc out, it overwrote a key that the true file had saved ten seconds before.

**Cause.** Once a search had been slow for half a timeout, every later request went at once, before its own keys had been read.

**Fix.** An empty app's verdict lets a request through only after its own keys have been read, and none has shown other secrets.

**Test.** `TestAnEmptyAppsVerdictLetsNoMistypedFileOverwriteAKeyWhileAnArcIsOut`.

**Cost.** One round trip for each request of such a file, while its app is empty and an arc is out.
