# A test of the last repairs, at 2888920f

No confirmed write was seen lost, and no read was seen wrong. Three repairs are incomplete. All runs used real processes, with 4 or 7 voters.

## Finds

| Find | What happens | Takes | Repeats |
|---|---|---|---|
| FH1, the rest of FG4 | If the three voters behind a cut are all revoked with a device, `revoke` and `publish` exit 0 on the fourth's word. The device still writes there. FG4's file states this exception, but the manual promises exit 75 | A cut, and `--accept-outage` | 2 of 2 |
| FH2, the rest of FE3 | Beside two `INCR`s a second from another gateway, 60 connections get 4 or 5 scripts of 25 ms applied a second, and over 80% are refused. Two connections get about 20 | Plain use | 2 of 2 |
| FH3, TX1 again | An arc whose disks hang still proves reads, so a client that reads it sends no probe. A transfer 20 s into the outage freezes the payer in a sound arc. It came with 039de38f, whose parent passes | Hung disks on over f voters | 2 of 2 |

Each control passed, in one run.

## What held

| Run | Result |
|---|---|
| The record's checker on Go, HTTP and Redis: 88,241 calls, 9 episodes of faults, 6 to 8 peers | Sound. It caught 72 of 72 planted faults |
| An earlier record: over 79,000 calls, 15 episodes | No verdict. The harness wiped one of an arc's four voters 36 s after another had died for good, which is beyond the bound. The arc rightly refused. The checker then crashed in its last reading, and saved no record |
| The scripts of FD1, FD3, FD4, FE2, FE3, FF1, FF3, FF4, FF5, FG2, FG4 and FG5, once each | All 12 pass |
| FF1's new advice: revoke, reset and remove, and then two restores | The member stays removed, and none of its three passes works |
| `revoke` of a dead voter, a phone, an unused card and an unknown key, with one public voter down; then `invite` | 9 of 9 succeed |
| Shared drafts that are cut short, three runs | The counter rose by just the 858 confirmed writes, and no reply repeated |

## Changed tests since 039de38f

These were read, not run.

| Test | Verdict |
|---|---|
| `TestARemovalThatIsPublishedLateNeedsTheFirstArcToo` | Stricter: it keeps the refusal, and adds the signing command and a later success |
| `TestClientsLearnOfARecoveryWithALowerNumberThanTheirCheckpoint` | Stricter: it adds a running client |
| `TestPhonesConfirmARevocationWhileAPublicVoterIsAway` | A harder case, with two public voters of four. The case with three is gone |
| `TestTheKnownIssuesAreTheMarkedBugs` | Stricter: a stated limit no longer excuses a marked test |
| `rests.test.ts` | As strict. An opened door replaces the removed `heard`, and there are two more assertions |

## Not reached

The repairs of FD1, FD3, FD4, FF3, FF5 and FG2 were only read, and tried with their own scripts. No run had 19 voters, UDP, wrong clocks or an upgrade.

## Leads

- In FE2's full arc, a payment that the member can afford got `outcome_unknown`, which blamed a lock, and not `full`. It was seen once. No money moved.
- FE2's fix says `full` although one arc has stored the failed check. By the code, a resend after room is made gets `check_failed`, though `full` is said not to be remembered. It was true: [RU1](../bugs/RU1-a-resend-after-full-failed-its-check.md).
- By the code, FG5's fix helps only once something is revoked, and never with a change of council. A plain `checkpoint` may still fail while one public voter is down.
- When the phones' word settles a revocation, `revoke` and `publish` print no confirmation.
- The checker should save its record before the last reading, and wipe no voter while a dead one has a seat.
