# R166: peers under `ulimit -d` of 1 GB died in a burst of large writes

**How it showed.** `ringstress/run.sh ceiling -copy 0 -peers 8 -arc-peers 1 -rounds 1` lost one or two of eight peers, in both of two runs: Pebble's `malloc` failed. Go's heap was under 500 MB, and 630 MB was resident.

**Cause.** Pebble reads a table's block into memory from C, and a block with one large record has megabytes. Once glibc has freed such a block, it takes later ones from the calling thread's arena, and keeps them. The loop moves among a dozen threads.

**Fix.** `peer.Run` fixes glibc's threshold for mapping at 256 KiB, so a large block goes back when it is freed. Builds without cgo, and other C libraries, need nothing.

**Test.** That trial, which now passes, as it does with four rounds, and on UDP with four peers. The most that was mapped fell from over 975 MB to 716, and the most resident from 627 to 484. No test in `go test` shows it.

**Cost.** A system call for each large block that is read, and three lines of C.
