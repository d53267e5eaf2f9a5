# The journal

Each record gives one design decision: the problem, the options with their numbers, the choice, and what failed. A record is true of the day
on which it was written, and [the manual](../docs/README.md) is true of today. The bugs have [an index of their own](bugs/README.md).

## Agreement

- [One place that signs](safety-rules.md)
- [Terms, rounds and how a coordinator is replaced](terms-and-rounds.md)
- [Choosing and replacing a coordinator](pacemaker.md)
- [Making the coordinator's role settle](grudges.md)
- [A coordinator on a busy machine](relief.md)
- [A starved coordinator takes its own pulse](pulse.md)
- [Several blocks in flight](blocks-in-flight.md)
- [Certified blocks that nobody can fetch](lost-blocks.md)
- [What a receipt and a read sign](receipts-and-reads.md)
- [What a liar can be made to pay for](liars.md)
- [When every clock was wrong](settled-time.md)
- [How a peer learns that its clock keeps it from voting](comparing-clocks.md)
- [Models, and what reading against them found](models.md)
- [Busy hosts](busy-hosts.md)
- [Slow is not dead](slow-is-not-dead.md)
- [The overlay's share of a cut](healing.md)
- [The burst after a cut](burst-after-a-cut.md)
- [Upheaval](upheaval.md)
- [The blows that a ring must bear](blows.md)

## Transactions and reads

- [Committing across arcs](cross-arc-commit.md)
- [Which arc to ask last](transaction-schedules.md)
- [Busy keys, and shortcuts between coordinators](busy-keys.md)
- [The signer's word](signers-word.md)
- [Taking an attempt back](taking-back.md)
- [A busy account that is slow for a while](slow-busy-accounts.md)
- [Reads past intents](reads-past-intents.md)
- [Dating a write](dating-a-write.md)
- [Showing life before a transfer](life-before-a-transfer.md)
- [Entries, and dating a first write](entries.md)
- [Where a large app's devices begin](entries-in-files.md)
- [What grew with the ring: the entries' table, and the start](what-grew-with-the-ring.md)
- [Bounding what a block does and what an app stores](metering.md)
- [A light app beside a greedy one](rations.md)
- [What one arc's word can make others do](one-arcs-reach.md)
- [When a client asks again](client-retries.md)
- [The client's leg](clients-leg.md)
- [The retry storm after a cut](retry-storm.md)
- [A cut that outlasts itself: the clients' share](clients-after-a-cut.md)
- [Accounts frozen by a wide cut](wide-cuts.md)
- [Request ids carry their dates](dated-ids.md)
- [Arcs keep invented ids for good](invented-ids.md)
- [Withdrawing a write](withdrawals.md)
- [What a failed write is told, and how it is remembered](telling-outcomes.md)
- [Reads of several arcs take no locks](reads-without-locks.md)
- [Expiry](expiry.md)
- [The thresholds of loans, work and schedules](transaction-thresholds.md)
- [Collections, tails and caps](collections.md)
- [Pushed watches](pushed-watches.md)
- [Bulk delete](bulk-delete.md)
- [A group's changes, and what builds on them](changes.md)
- [Redis scripts and scans](redis-scripts.md)
- [A Redis library's resend](redis-resends.md)
- [Scripts that are exact, or refused](exact-scripts.md)
- [Members who do not trust each other](members.md)
- [Officers and spare passes](officers.md)
- [Tills](tills.md)
- [Statements and reports](statements.md)
- [A local copy, with queued writes and search](local-copy.md)
- [Hot keys: who waits for whom](waiting-in-turn.md)

## Secrets and backups

- [Sealing values and blinding names](sealing.md)
- [Changing an app's keys without splitting its data](rekeying.md)
- [Erasing a deleted value from an idle peer](erasure.md)
- [Exporting at one instant without old versions](export-at-one-instant.md)
- [Knowing that a backup is whole](whole-backups.md)
- [Restoring accounts](restoring-accounts.md)
- [Holding room for a restore](holding-room.md)
- [Backups of any size](backups-at-size.md)
- [Checking an app file that has no checksum](checking-old-app-files.md)
- [Making exports and imports fast](backup-speed.md)
- [Exporting part of an app](partial-exports.md)
- [An index of keys by app](index-by-app.md)

## Seats and copies

- [Seats from signed reports](seats.md)
- [A model of a year of seats](seats-model.md)
- [Damping cohort changes](damping.md)
- [Reach without thrash](reach.md)
- [Data that went back to a peer in `audit-budgets`](bounces.md)
- [Keeping copies that have lost their place](spares.md)
- [Settling and bouncing, strictly](strict-settling.md)
- [The scenarios with quiet ends](quiet-ends.md)
- [Copying an arc without a marker block](copies.md)
- [Splitting a large arc without stopping it](splitting-a-large-arc.md)
- [Arcs that the ring outgrew](outgrown-arcs.md)
- [Signing the question, and replacing before destroying](replace-then-destroy.md)
- [Copies at their links' speed](copy-speed.md)
- [Probing before seating](probe-before-seating.md)
- [Polling the voters before a change](polls.md)
- [Seat first, and a floor of 26](seat-first.md)
- [A handoff never strands an arc](no-stranded-arcs.md)
- [The refill at full size](refill-at-full-size.md)
- [Wide arcs, 13 standbys, and splitting for room](wide-arcs.md)
- [Copies that trickle](trickle.md)
- [One rule for seats](one-rule-for-seats.md)
- [A short absence needs no scan](short-absences.md)

## Stewards, proofs and recovery

- [A lineage while the stewards are away](stewards-away.md)
- [Revocations that hold](revocation.md)
- [Reviving an arc](recovery.md)
- [One recovery for each cohort](one-recovery.md)
- [A model of bridges, before any code](bridges-model.md)
- [Merging councils](merging-councils.md)
- [Bridges: making, storing and using short proofs](bridges.md)
- [The directory on disk](directory-on-disk.md)
- [A first contact's round trips](first-contacts.md)
- [A lowered quota binds](lowered-quotas.md)
- [Seeing and mending every arc](stewards-overview.md)
- [One checkpoint for a ring that is large and old](large-checkpoints.md)
- [Small device files](small-device-files.md)

## Disks, files and upgrades

- [Noticing lost writes](lost-writes.md)
- [Scrubbing, and full disks](scrubbing.md)
- [One budget for a peer's disk](full-disks.md)
- [One way to write a file](safe-files.md)
- [One live set of rules, and a frozen copy for stored blocks](frozen-rules.md)
- [One live set of rules](one-set-of-rules.md)
- [One stop of the ring, for rules 8](one-stop.md)
- [Noticing copied homes](noticing-copied-homes.md)
- [Waiting after a power cut](waiting-after-a-power-cut.md)
- [Room on XFS, btrfs and ZFS](room-on-other-file-systems.md)
- [Which steps of writing a file safety needs](shares-and-containers.md)
- [A plain log](plain-log.md)
- [Chores yield](chores-yield.md)
- [Values apart](values-apart.md)
- [Request ids are not data](packed-ids.md)
- [A copy begins before its scan ends](copies-in-parts.md)
- [A real arc of 4 GB](four-gigabytes.md)

## The network

- [Liveness is first-hand](overlay.md)
- [One question for finding peers](one-question.md)
- [Three hops, counting the first](landmarks.md)
- [Estimating the ring's size](size-estimate.md)
- [Links and the store under one event loop](transport.md)
- [One link layer, on UDP](link-layer.md)
- [Dial-back and port mapping](reachability.md)
- [One sealed relay](relay.md)
- [Doors for web pages](doors.md)
- [Doors without a Retry](doors-without-a-retry.md)
- [Monthly traffic, and joining](monthly-traffic.md)

## Speed

- [The first working version](first-working.md)
- [Where ec1a25e stands on the nine scenarios](baseline.md)
- [The steps together, and where they stop](the-number.md)
- [Where the slowest waits go](critical-paths.md)
- [The slowest writes, by cause](slowest-writes.md)
- [Throughput and overload](throughput.md)
- [CPU for each peer](cpu-per-peer.md)
- [Fewer bytes](fewer-bytes.md)
- [Blocks on home uplinks](blocks-on-home-uplinks.md)
- [Large entries on a narrow link](large-blocks.md)
- [Spreading a large write before it is proposed](parcels.md)
- [Why a cut overloaded 10,000 peers](cut-overload.md)
- [What the fixes cost in throughput](cost-of-the-fixes.md)
- [Climbing towards 40,000 real peers](many-hosts.md)
- [Measuring fairly beside etcd and CometBFT](versus-method.md)
- [The commits behind the manual's figures](commits-behind-the-figures.md)
- [Version 0.1 under storms, thrash and cuts](runs-of-version-0.1.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [Where a peer's and a client's CPU goes](cost-of-a-request.md)
- [A peer's cost, again](cost-of-a-peer.md)
- [Beside etcd: a slow state, and cheaper steps](beside-etcd.md)
- [Beside etcd again: less work for each write](beside-etcd-again.md)
- [Every change, by release](changes-by-release.md)
- [Busy arcs: who leads them, and who sends their blocks](busy-arcs.md)
- [Fewer sleeps](fewer-sleeps.md)
- [Timing bridges, seats and busy arcs together](timing-size-and-age.md)
- [Fewer rounds](fewer-rounds.md)
- [Overload ends with its cause](overload.md)
- [The feedback of overload](overload-feedback.md)
- [The steady import: what the uplinks allow](imports.md)
- [Timing fewer rounds, the plain log and hot keys together](timing-speed-and-reach.md)
- [The release's figures on real processes, beside version 0.3 and etcd](figures-of-the-release.md)
- [A page's first write, in seven round trips](first-write-of-a-page.md)
- [First writes over connections](first-writes-over-connections.md)
- [Version 0.1 under overload, operation by operation, and on a phone's settings](performance-of-the-first-version.md)
- [Today's code on separate hosts](separate-hosts.md)
- [The target on 2,560 peers, with wide arcs](target-with-wide-arcs.md)
- [The target, with carriers, entries and bounded queues](target-with-carriers.md)
- [The target, on the way to 40,000 peers](target-at-full-size.md)
- [Where the ring breaks](breaking-points.md)
- [The first run of 40,000 peers](first-run-of-40000.md)
- [The scenario that has it all](target.md)
- [Timing first contacts on an old ring](timing-first-contacts.md)
- [Timing each feature, and installing as a new user](timing-each-feature.md)
- [Uneven traffic, measured again](uneven-traffic-measured.md)
- [Why a hot arc stayed on a slow uplink](finding-the-faster-uplink.md)

## The lab and the code

- [A simulator that is parallel and still replays](simulator.md)
- [A lab network that collapses where real ones do](lab-network.md)
- [Faults on real processes, without root](real-lab.md)
- [Checking hot keys](checker.md)
- [An order for adds that return no balance](ordering-blind-adds.md)
- [A liar that searches](searching-liar.md)
- [A faster CI](faster-ci.md)
- [Every large scenario in two hours](large-runs.md)
- [A manual for each reader](manual-by-reader.md)
- [The size of the product](size-of-the-product.md)
- [Where the manual disagreed with itself](where-the-manual-disagreed.md)
- [Splitting `Node` into parts](parts-of-a-node.md)
- [Money that seemed to be lost](short-drains.md)

## Reviews

- [What Ringcohort promises, and how each promise is checked](promises-check.md)
- [Checking the promises from outside](audit.md)
- [A second look at tests that were changed](review-of-changed-tests.md)
- [The tests and checks that were made weaker](weakened-checks.md)
- [Trials of the fixes since version 0.4](trials-of-the-fixes.md)
- [Tests that failed by chance, and the old bugs' scripts on this code](failing-by-chance.md)
- [Testers on real peers](testing-on-real-peers.md)
- [Testers of version 0.4 and its fixes](testers/README.md)
- [Five suspicions of the testers](five-suspicions.md)
- [Old sightings, tried again](old-sightings.md)
- [Reading the code against its libraries](library-review.md)
- [A last reading, of the fixes that nobody else had read](last-reading.md)
- [A reading of the last repairs](reading-of-the-last-repairs.md)
- [Trying to break the fixes of exports and imports](breaking-backups.md)
- [Trying to break the fixes to budgets, old app files and revocations](breaking-budgets.md)
- [A second look at the fixes for coordinators](breaking-coordinators.md)
- [A second look at the fixes for old disks and retired keys](breaking-disks.md)
- [Trying to break one arc's room (R12) and the survey (R154)](breaking-one-arcs-room.md)
- [Trying to break the fixes to placement](breaking-placement.md)
- [A second look at the fixes of R67, T12, R62, R29 and R122](breaking-transactions.md)
- [A check of the repairs to agreement](checking-repairs-to-agreement.md)
- [Checking the repairs to clients](checking-repairs-to-clients.md)
- [A review of bridges, seat first and the shown time](review-of-bridges-and-seats.md)
- [A review of the checkers, quotas and parity](review-of-checkers-quotas-and-parity.md)
- [Review of the clients' and stewards' fixes for losses](review-of-clients-and-stewards-losses.md)
- [A review of collections, busy arcs and watches](review-of-collections-and-busy-arcs.md)
- [A review of disks, backups, reads and copies](review-of-disks-backups-and-reads.md)
- [Review of doors, overload and reads](review-of-doors-overload-and-reads.md)
- [A review of expiry, relays, the direct log and the stewards' new commands](review-of-expiry-relays-and-the-log.md)
- [Review: hot keys, copies' turns, and the tests that changed](review-of-hot-keys-and-changed-tests.md)
- [Review of one live set of rules, and of the peers' losses](review-of-rules-and-peers-losses.md)
- [Review of the last changes](review-of-the-last-changes.md)
- [Review of the last fixes of losses](review-of-the-last-fixes-of-losses.md)
- [Review of the log, outlines and changes](review-of-the-log-outlines-and-changes.md)
- [Review of unsynced votes and members](review-of-unsynced-votes-and-members.md)
- [A second reading of the coordinators' fixes](second-reading-coordinators.md)
- [A second reading of the fronts' fixes](second-reading-fronts.md)
- [A second reading of the fixes to holdings, restarts and catching up](second-reading-holdings.md)
- [Second reading of the fixes to links](second-reading-links.md)
- [A second reading of the fixes to one arc's reach](second-reading-one-arcs-reach.md)
- [A second reading of placement's fixes](second-reading-placement.md)
- [A second reading of the fixes to recovery, and to disks](second-reading-recovery.md)
- [A second reading of the stewards' fixes](second-reading-stewards.md)
- [Second reading: transactions and reads](second-reading-transactions.md)
- [A third reading, of the second readers' fixes](third-reading.md)
- [A third reading: the second readers' fixes to holdings and recovery](third-reading-recovery.md)
- [Third reading: transactions and reads](third-reading-transactions.md)
- [The new libraries and protocols, against their documents](review-of-libraries.md)
- [Review of the release](review-of-the-release.md)
- [Measuring where the time goes](where-the-time-goes.md)
- [One beat](one-beat.md)
- [Carriers](carriers.md)
- [Headway](headway.md)
- [A coordinator's cost](cost-of-a-coordinator.md)
- [Timer slack](timer-slack.md)
- [Compressed blocks for standbys](compressed-blocks.md)
- [Wide arcs and the beat, beside version 0.5](beside-version-0.5.md)
- [Three versions on one storm](three-versions.md)
