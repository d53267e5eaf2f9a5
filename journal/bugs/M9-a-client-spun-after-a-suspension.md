# M9: a client on iOS would spin after its app was suspended

**Found by** a reader of the libraries.

**Showed.** Only by reading, and then with a socket whose reads all fail. No iPhone was tried.

**Cause.** Every failed read was tried again at once.

**Fix.** After 100 in a row, each waits 100 ms.

**Test.** `TestAClientWhoseSocketIsTakenBackNeitherSpinsNorStops`.

**Cost.** The socket is not opened again, so that client goes on over TCP.
