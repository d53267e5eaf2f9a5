# Old sightings, tried again

## Small rings

Each was seen once in earlier work, and was tried again in the simulator. None of these tries shows that the fault cannot happen.

| Id | What was seen | The new try |
|---|---|---|
| J33 | On real peers with downlinks of 20 Mbit/s, under 12 Mbit/s of writes, a standby fell hundreds of blocks behind, and a `leave` shrank the cohort | `TestAStandbyKeepsUpWithWritesThatItsLineCarries`: it was 6 blocks behind after 30 s, and took the leaver's seat. On five real peers with such downlinks, in four runs of 80 s that saved 10 to 12 Mbit/s, it was at worst 5, 9, 47 and 57 blocks behind. It caught up and took the seat each time. That machine was busy, and made only about 6 blocks a second |
| J27 | After two storms an arc waited up to 186 s for copies. Once, adds timed out for 24 s | `TestTrialVotersThatComeBackRestoreAnArc` serves after 16 s, and history 15 of `TestFaultsAroundASeatingLoseNoAdd` passes. A longer copy still means a longer wait, since replaced voters do not count: [J27](bugs/J27-an-arc-waits-for-a-copy.md) |
| J44 | An arc among phones that lost 13 of 26 holders was final after 63 s | `TestAnArcAmongPhonesThatLosesHalfItsHoldersIsFinalInAMinute`: 35 to 36 s, with each of 16, 20, 24, 26 and 28 phones among 36 peers |
| J49 | Two lying standbys kept a dead voter seated for 182 s | `ringlab search seats`, seeds 3,579 to 4,178: none did. The payments that waited 4 s were not tried |
| J50 | Rare failures in sweeps: a third change, a bounce, settling after 74 s | `audit-members`, `audit-budgets` and `audit-thrift` kept every promise on seeds 970001 to 970008. The overlay's tests were not swept again |

Seed 4,115 of that search reported a sound voter that lost its seat. There a liar came to count as not accepting connections, so a farther peer that does was seated. That was a gap in the game, and 71088ac9 mends it.

## Large runs on separate hosts

None of these has been traced, and no test shows one. They are neither fixed nor refuted.

| Id | What was seen | The new try, on one machine |
|---|---|---|
| J41 | [On 2,560 real peers](separate-hosts.md), `serves` broke 610 times, and a key was out for 224 s | None |
| J42 | `home-storm`, real seed 4701, left 2% of writes unanswered and 22 arcs late | The simulator, with that seed and 320 peers, answered every request and settled in 43.8 s. Standbys took every seat, so no copy was tried |
| J43 | [The full-size refill](refill-at-full-size.md) broke `settles`, and the bound of two changes | `refill-short`, seed 4501, was stopped after 20 minutes, at 180 of its 290 s, with no verdict |
