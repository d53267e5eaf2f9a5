# ST11: `revoke` exited 0 while some arcs still obeyed the key (also KN11)

**Found by** testers of the stewards' commands and of old suspicions, on real processes.

**Shows.** With half of a ring cut off, `revoke` failed, and succeeded when it was run again (ST11). With some arcs of each half cut off it succeeded at once. If those then heard of a raised threshold first, they never took the revocation (KN11).

**Cause.** Success meant that the checkpoint would spread: one arc's word in each half. A repeated revocation added nothing, so it needed even less.

**Fix.** After publishing, the last signer hands the checkpoint to the voters of every arc, and exits 75 with the arcs that did not confirm it. A draft says if it repeats a revocation, so that holds whoever signs last. `publish` does the same.

**Test.** `TestARevocationSucceedsOnlyOnceEveryArcHasIt`.

**Cost.** A revocation surveys the whole ring, and reaches each arc's voters. While any arc is out it exits 75, although it binds everywhere else. Its time on 40,000 peers was not measured.

**Failed.** Peers cannot simply take a revocation that an earlier, lower threshold signed: one steward could then date any revocation back, and undo the raise.

**Left.** An arc that hears of a raised threshold first still needs the revocation repeated, so [KN11](KN11-an-overtaken-revocation-misses-arcs.md) is open. The failed command says so. It first told the same steward to do that, which is refused (FG6).

**On real processes.** KN11's script wants `revoke` to exit 0 during the cut, so it now stops at its set-up. The trial `overtaken` has the same ring, cut and wait. It wants every arc that still obeys the key to be named by a status of 75, and none to obey it once the advice has been followed.
It passed three times running, and fails on version 0.4. Until the advice was followed, one or two arcs of the four did take the key's writes. In two runs an arc that had confirmed also answered its reads, and let its write time out. One of its voters was in an arc that had not, and only the peer where a read enters checks its card ([FQ1](FQ1-one-voter-lets-a-revoked-key-read.md)).
