# R1202: simulated TCP outran a full downlink

**Fixed.** In the simulator, several TCP connections that overfilled one downlink delivered more than it carries. Figures for that case from before the fix are too good.

**Found by** [a review of changed tests](../review-of-hot-keys-and-changed-tests.md).

**Cause.** A message whose packets the downlink dropped was read when they were first resent, even if they were dropped again. So each connection had a downlink of its own.

**Fix.** Connections that wait for dropped packets share the downlink evenly, and a burst is read no sooner than its connection's part could have carried it.

| Seconds for 3.6 MB to cross 0.5 Mbit/s, which needs 60 | 1 sender | 4 | 18 | 144 |
|---|---|---|---|---|
| Before [R1041](R1041-simulated-resends-had-no-bound.md)'s fix | 61 | 25 | 5.3 | 0.5 |
| After it | 61 | 39 | 8.5 | 0.6 |
| Now | 61 | 60 | 60 | 61 |

**Test.** `TestNoNumberOfConnectionsOutrunsADownlink`.

**What failed.** One queue for all connections also gave those times, but was harsher than TCP. A message of 110 bytes waited 26 s behind other connections' bulk, and `TestANewcomerOnASlowLineGetsTheArcsPastOnce` failed. Its backlog also outlived `SetLink`.

**What it had hidden.** [CK2](CK2-a-large-value-comes-many-times.md).

**Left.** A sender is not held back while its dropped packets wait, so it can take back less than a real one. Holding it back let 144 senders through in 46 s. The shares are reckoned as each burst is dropped, and leave out the packets that pass at once. The manual's figures were not measured again.
