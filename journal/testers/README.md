# Testers of version 0.4 and its fixes

Each page is by a tester who wrote none of the code. It gives what ran on real processes, what was found, what was not reached, and the leads that are left.
The scripts that they name were their own, and are not kept here. [The bugs' files](../bugs/README.md) say what became of each find.

| Of version 0.4 | Of the fixes |
|---|---|
| [A record against every promise](promises.md) | [Clients and backups](clients-and-backups.md), and [again](clients-and-backups-again.md) |
| [The core](core.md) | [Rules and gateways](rules-and-gateways.md), and [again](rules-and-gateways-again.md) |
| [The operators' tools](operators.md) | [Stewards and disks](stewards-and-disks.md) |
| | [Handoffs](handoffs.md) |
| | [Changed tests, and later fixes](changed-tests-and-last-fixes.md) |
| | [The last repairs](last-repairs.md) |
| | [A record against every promise](promises-again.md) |
| | [Handoffs, with slow lines, full disks and restarts](handoffs-again.md) |
| | [Upgrades, and restores with members](upgrades-and-restores.md) |
| | [Outcomes, request ids and scripts](outcomes-and-ids.md) |
| | [Recoveries, and disks that may be old](recoveries-and-old-disks.md) |
| | [Newcomers that lag, and leavers](roll-calls.md) |
| | [Changed tests, and arguments that no fix is possible](changed-tests-again.md) |
| | [A record against every promise, with wrong clocks, browsers and routers](promises-third.md) |
| | [Odd requests, disks, relays and doors](requests-disks-and-doors.md) |
| | [Watches, changes, sorted reads and expiry](watches-and-expiry.md) |
| | [Rekeys, revocations, councils and quotas](rekeys-and-quotas.md) |
| | [Changed checkers and trials](changed-checks.md) |
| | [Changed tests, a third time](changed-tests-third.md) |
| | [Restores, request ids and watches](restores-ids-and-watches.md) |
| | [Restarts, checkpoints and full disks](restarts-and-full-disks.md) |
| | [Wrong clocks, overtaken quotas and second snapshots](wrong-clocks.md) |
| | [A record against every promise, with recoveries and an upgrade](promises-fourth.md) |
| | [Routers, XFS, lossy links and mixed releases](core-fourth.md) |
| | [The clients' latest fixes, and `mobile`](clients-fourth.md) |
| | [Restores, recoveries and outlines on larger rings](operators-fourth.md) |
| | [Old disks, and questions that are passed on](old-disks-and-proxies.md) |
| | [Imports among full holders, and sorted pages](imports-and-pages.md) |
| | [Padding that a stopped import keeps](kept-padding.md) |
| | [A record against every promise, at 1dea3bb4](promises-last.md) |
| | [Changed tests, a fourth time](changed-tests-fourth.md) |
| | [Failed first starts, old anchors and second restores](core-fifth.md) |
| | [Sorted pages, HTTPS pages and Redis under faults](clients-fifth.md) |
| | [Late answers, and groups' own keys](late-answers-and-own-keys.md) |
| | [A record against every promise, with lying peers and failing disks](promises-fifth.md) |
| | [Changed tests, and the race run](changed-tests-fifth.md) |
| | [Restores that stop, overlap and run again](reruns-of-restores.md) |
| | [A record against every promise, after the last fix](promises-final.md) |

Later: [the signer's word, the stop for rules 8, the beat and Redis resends](rules-8.md), whose scripts are kept. [The tests that changed with them](changed-tests-sixth.md) were reviewed too. So were [those that changed with carriers, entries and hash locks](changed-tests-seventh.md).
Then [carriers, entries, new locks and the local copy](carriers-entries-and-locks.md), against [the list of promises](promises-list.md).
Then [lying peers, statements, officers, tills and reservations](liars-officers-and-reservations.md), and [the tests that changed with them](changed-tests-eighth.md).
Last came [the promises on the release's last commits](promises-release.md), and [the tests that changed before them](changed-tests-ninth.md).
