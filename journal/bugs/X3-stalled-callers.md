# X3: a stalled HTTP client was held without end

**How it showed.** A `GET` and a `PUT` that stalled were still held after 180 s.

**Cause.** Only headers and watches had deadlines.

**Fix.** Every exchange has a minute for each read of its body and each 64 KiB of its answer, with or without a token. This is in the handler, so it holds in an embedding program's server too.

**Test.** `TestAStalledCallerIsLetGo`.

**Cost.** A caller that reads under about 1 kB a second is dropped.

**What failed.** The server's own `WriteTimeout` would count the ring's time and end every watch.
