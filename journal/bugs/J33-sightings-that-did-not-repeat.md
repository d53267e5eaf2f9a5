# J33: five sightings that did not repeat (also J27, J44, J49, J50)

Each was seen once in earlier work, and was tried again in the simulator. None of these tries shows that the fault cannot happen.

| Id | What was seen | The new try |
|---|---|---|
| J33 | On real peers with downlinks of 20 Mbit/s, under 12 Mbit/s of writes, a standby fell hundreds of blocks behind, and a `leave` shrank the cohort | `TestAStandbyKeepsUpWithWritesThatItsLineCarries`: it was 6 blocks behind after 30 s, and took the leaver's seat. Real peers were not tried |
| J27 | After two storms an arc waited up to 186 s for copies. Once, adds timed out for 24 s | `TestTrialVotersThatComeBackRestoreAnArc` serves after 16 s, and history 15 of `TestFaultsAroundASeatingLoseNoAdd` passes. A longer copy still means a longer wait, since replaced voters do not count: [R914](R914-unseated-voters-end-no-outage.md) |
| J44 | An arc among phones that lost 13 of 26 holders was final after 63 s | `TestAnArcAmongPhonesThatLosesHalfItsHoldersIsFinalInAMinute`: 35 to 36 s, with each of 16, 20, 24, 26 and 28 phones among 36 peers |
| J49 | Two lying standbys kept a dead voter seated for 182 s | `ringlab search seats`, seeds 3,579 to 4,178: none did. The payments that waited 4 s were not tried |
| J50 | Rare failures in sweeps: a third change, a bounce, settling after 74 s | `audit-members`, `audit-budgets` and `audit-thrift` kept every promise on seeds 970001 to 970008. The overlay's tests were not swept again |

Seed 4,115 of that search reported a sound voter that lost its seat. There a liar came to count as not accepting connections, so a farther peer that does was seated. That was a gap in the game, and 71088ac9 mends it.
