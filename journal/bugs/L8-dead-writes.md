# L8: a client sent writes for 100 s after their timeouts

**Showed.** 30 values of 1 MB on 10 Mbit/s cost 135 MB, and later writes timed out behind them.

**Cause.** Nothing queued expired or could be taken back, and each retry queued another copy.

**Fix.** A request that has not begun in 3 s is dropped, on UDP and TCP, and in the simulator's TCP. An errand that ends takes back its large messages on UDP (`host.Withdrawer`). Expiry on UDP alone left 4.3 MB of dead bytes.

**Tests.** `TestAClientStopsSendingWritesThatHaveTimedOut`.

**Cost.** A request that waits over 3 s on a slow line leaves only with its retry. Retries still queue copies while the call lasts, and a frame that has begun on TCP is sent whole.
