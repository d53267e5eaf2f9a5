# Q6: statements in the manual that were false

**How it showed.** A reading of the manual at d6ef6ac against its code found 21 statements that were false, or that contradicted another page.

**Cause.** Pages were not rewritten with their subjects, figures did not say which release they measured, and some promises had bugs.

**Fix.** Each was read again beside today's code. No promise was weakened: where an open bug breaks one, its page points to the README's known issues.

| Statement | Now |
|---|---|
| Figures in waits.md, promises.md, threat-model.md, phones.md, large-writes.md, churn.md and links.md | They name their release: ec1a25e is the first, and d6ef6ac the second. performance.md had called a build from before the first "the second release" |
| The waits meet their goals, with default settings | They miss them on real peers, and 15% of the peers were metered |
| `failures.txt` has every missed goal; `planted` removes every safety rule | promises.md says what each lacks |
| The first release upgrades a peer at a time (K23) | Only later ones do |
| Clocks play no part | The promise stands, with a link to the rules that keep it and to [R67](R67-new-client-both-clocks.md), which breaks it |
| Load never moves the role; a 30% cut overloads nothing | The pages name the misses that remain |
| Standbys are sent blocks, pieces take bulk connections, a peer cannot tell an old disk, `data/` has everything else | Corrected |
| clients-leg.md's datagrams, overlay.md's lineages, `data.damaged/`, the README's 60 s and the second release's five fixes | Mended earlier, with their bugs |

formats.md also lists the stored members that the second release lacks.

**Test.** None. A script, which is not kept, found that every test, relative link, anchor, path and flag that the manual names exists.

**A second reading** ran the commands of the README, quick-start.md, cli.md, redis.md, http-api.md, app-keys.md, running-a-ring.md and recovery.md on real peers, on loopback, and compared the pages' limits with the code's constants.
It did not run the systemd unit, a re-anchoring that was needed, a long outage, or most faults of disks. The product did what the pages say, and these were the pages' faults:

| Page | Fault |
|---|---|
| redis.md, http-api.md | `$TOKEN` was never set, so each example was refused |
| cli.md | The import went to an app that nothing had made |
| app-keys.md | `rekey` prints the new key first. Whoever took the first for the old one revoked the new key. A second `admit` needs `--replace-key` too |
| quick-start.md, running-a-ring.md | The unit is in the clone, and not in the empty directory. The example of `--council` was refused without `--keep` |
| lab.md | Its loop named the wrong package, so it ran no test and passed |
| README.md | [R147](R147-large-writes-too-late.md)'s row left out the censors of small writes that the threat model admits |

**Left.**

- No figure was measured again. `home-storm` and `home-refill` have not run at full size since the fixes.
- Under rules 3 and 4, which are frozen, the error in `internal/txn/room.go` says that requests are forgotten after 90 minutes. It is 91.
- `planted` still lacks guards that no test was seen to reach (Q8), such as those of `replica/ending.go`.
- `TestACutDoesNotOverloadARingWithLittleCPUToSpare` once took 10.7 s on another seed, against its limit of 10. At 952ea34 it took 6.7 to 8.2 s with `RINGCOHORT_TEST_SHIFT` from 1000 to 6000, so the manual no longer names that miss. Its cause was not traced.
- What the second release does with each new member was read from the code, and not tried.
- The pages on how each part works were compared with the constants in the code, and not rule by rule.
