# M10: under Node, a door could inflate a message a thousandfold, and delay exit

**Found by** a reader of the libraries.

**Showed.** A server sent 101 kB, and the client held 99 MiB. Node then stayed alive for 30 s after `close`.

**Cause.** Those are the defaults of `ws`.

**Fix.** Compression is off, a message has at most 12 MiB, and a socket is ended a second after it is closed.

**Test.** `socket.test.ts`.

**Cost.** None was measured.
