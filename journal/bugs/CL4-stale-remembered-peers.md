# CL4: stale remembered peers failed requests

**Found by** a tester of clients.

**Showed.** With one live peer in the file and 31 silent ones remembered, 5 puts of 40 timed out.

**Cause.** Both lists were shuffled as one.

**Fix.** Seeds come from the two lists in turn.

**Test.** `TestNeitherListOfPeersCrowdsTheOtherOut`.

**Cost.** A file's few peers get more of the first lookups.
