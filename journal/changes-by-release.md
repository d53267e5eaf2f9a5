# Every change, by release

The [changelog](../CHANGELOG.md) has the upgrade steps. This is the whole list of what each release changed and cost, as it was written then. Each id has a file among [the bugs](bugs/README.md).

## After version 0.5

- An app runs while its owner is away: officers admit and suspend members, and a spare pass shuts out a lost phone. The owner's rewrite can keep a value's `author`.
- A till lets a member pay and book, or pay and take stock, in one step.
- Accounts have statements by date, a watch and a report. Both halves of a payment have one id and one time. HTTP, TypeScript and phones can ask for a receipt.
- `import --replace` and `--overwrite` reserve their room in the voters, so holders that fill meanwhile no longer stop them half way (FI2, FP4, FT1, FP5). They write no padding. Delete any keys under `ringcohort-import-padding/` that an earlier release has left.
- A ring on one machine or network takes more gets and transfers, and a busy one no longer drops its oldest requests while it votes in other arcs.
- `import` and `export` need no more memory for a larger app, work on many arcs at once, and show the time left.
- A busy arc uses every reachable member's uplink for its blocks and replies, and answers equal reads once. It takes about three times the load, whoever coordinates.
- An arc that falls behind no longer stays there: it goes on at about its capacity, and recovers when the burst or pause ends. A crowd of new clients stops no arc (J23, LD1), and a second lost coordinator is replaced in about a second.
- A ring that is short of CPU no longer takes slow peers for dead or floods them with handshakes, and a peer keeps a sixth as many TCP connections.
- In a ring of many arcs, peers no longer look every other arc up. A month's costs are measured.
- After a cut heals, peers send a third as many packets to find each other again, and clients notice sooner that an arc is back. An arc that is out keeps its coordinator.
- A coordinator whose machine is starved hands over in 2 to 3 s, not 7 to 12.
- A read of keys that keep changing in several arcs times out less often (HE1).
- Copies that no seat waits for slow down further on a machine that is short of CPU.
- Arcs that outgrow their size or their peers split in turns, over half an hour.
- After a power cut, `health` says that arcs wait for missing holders, and which command ends that.
- A watch behind a dead line rests: it sends about 4 MB a day, not 500, and has news within 30 s of the line's return (V44).
- A new page's first read takes two round trips fewer, and a new phone's first write often one: any public peer answers for any arc.
- In a ring of 16 arcs or more, an app's file names peers all round it, so that its new devices no longer crowd a few. To get them, have an app admitted again, and make new device files.
- No peer is seated before it has copied the arc, so an arc serves again as soon as its lost voters return (J27, R914, J40). With no standby left, a seat waits for a copy.
- A write that may be a resend and finds no room is `outcome_unknown`, with `full` or `too_large` as its reason, since an earlier sending can still apply (R640). Such writes no longer fail after a late answer (FP3, FS1).
- A local copy keeps a group on the device. It reads, searches and takes writes with no signal, and applies each write exactly once. `examples/club` is now a web page that uses it, and `dev` serves that from any directory.
- Peers need a fifth less CPU for a transfer across arcs.
- When an arc goes out, a client takes back its transactions that wait for it, so most keys in other arcs stay readable (J39, J46). Reads of an account that is being paid wait a little longer, as do keys whose client died (LO1).
- In Go, encoding the receipt of a write across arcs waits until they have applied it. `NeedsReceipt()` has it whole at once.
- A revoked key can no longer read through a voter that lacks the revocation (FQ1).
- Disks that go back twice no longer start the same recovery twice (CR20). Lying peers outside its cohorts cannot slow a voter's uplink (N20).
- After a loss, a ring with one public peer takes in newcomers that cannot be dialled (SY1).
- A busy arc makes about half as many rounds, so peers need less CPU and uplink. Its typical request waits about 15 ms longer, and an idle arc's no longer.
- Loading records writes under half as much to a peer's disk, and a request id takes 83 bytes, not 195. Ids no longer split an arc, and `usage` counts them after a split.
- Expiry, a split and deleting a group no longer slow other writes much. They take about three times as long in an arc that has any.
- A copy of a large arc starts at once, and a slow disk no longer makes its holders' writes fail.
- A Redis library's resend to a gateway that was killed and restarted is no longer applied twice (part of TW1). A client no longer misses a change of council that tied with a revocation (RV1).
- On Linux a peer sets a timer slack of 1 ms, and starts itself again to do so, unless one has been set for it.
- A new client's burst of writes no longer jams an idle arc (BT1). The role of coordinator leaves a peer that stalls, and returns to a fast one that paused once (BT2, BT3).
- Callers' data may take an eighth of a gateway's memory. Past that, large calls get `unavailable`, and one that could never fit `too_large`: page it, or give the gateway more (V41).
- A 304, and Redis commands such as `EXISTS`, `TTL` and `DEL`, no longer download the value. A 304 has no author, and the `HEAD` of a list no length (V45).
- Redis scripts that have any key in common share a transaction, so a hot key beside an own one no longer fails (V42).
- `Sorted` shares one listing among its callers, keeps any number of groups up to 64 MiB, and goes on from where a timeout stopped it (V46).
- Commands that run side by side no longer withdraw each other's writes (V47).
- `status` says if browsers refuse the peer's port (M14). Logging out no longer makes the next start of a user's peer count as one after a reboot (M15).
- A transfer from a client that has been idle takes two round trips fewer, if its arcs are in use.
- A web page opens each door in two round trips, not three.
- A client serves a busy key again sooner after many of its writes have timed out.
- A busy account takes about twice as many transfers, since its arc takes the signer's word for the other arcs. Each waits half a round trip longer.
- A busy account is seldom frozen when its coordinator pauses as another arc goes out, and fewer of its writes are refused while its arc is slow or has a new coordinator.
- A Redis write that a library resends after its own timeout gets `OUTCOME_UNKNOWN`, and is not applied twice, if it reaches the same gateway (M13).
- Inviting the name of a removed member is refused. To bring the same person back, add `--returning`, `Returning()` or `returning` (TW2).
- An import refuses a field that it would drop, such as a payment's `note` or an item's `id`, and says which form of date it wants (TW3).
- A page that retries a failed call at once no longer freezes (TW4).
- `status`, the metrics and the status page show each arc's rates and waits, and `health` lists the busiest and slowest arcs with what slows them. `status` gives the true size on disk, the CPU used, and a month's likely traffic and writes to disk.
- In Go, a reply's or an error's `Spent` says where the call's time went.
- `ringlab sim`, `run` and `merge` print where the time went, and write each arc's terms, epochs and errors to `trace.txt`.
- Clients no longer keep a `.clocks` file, and any that is left can be deleted.
- `ringcohort raise` gives a running ring more standbys, or wider arcs from then on.
- New rings have arcs four times as wide, which split at 8 GiB or before they outgrow their peers, and 13 standbys. Phones of 2 GB then mostly hold nothing. A ring that exists keeps its settings.
- Copies that no seat waits for trickle while their holders serve writes, and so no longer slow them (R1662). A copy for an empty seat still does. A new standby takes longer to fill.
- A client that writes many values of tens of kB no longer fills a slow uplink's buffer (V43).
- A holder of a large arc that was away for some minutes replays the blocks that it missed, and nobody rereads the arc.
- A write that cannot be noted on disk first, as on a full one, gets `unavailable`. A gateway refuses the connections that would take the files it needs itself (V40).

## Version 0.5

### Losses and wrong answers

- A cursor from an app's earlier ring gets `reset`. It used to hide changes (CL13).
- Ended epochs' blocks no longer make an arc `full` (DK4).
- Voters whose disks went back to snapshots, or lost a log's end in a power cut, wait for any holder of the newer writes (K3, DK3, J4).
  That holds if it is mending its copy or has been revoked, and for a snapshot from between two seats (RC2, RC3, RC4). If a super-majority's witnesses show that their disks went back, the arc waits for `recover --accept-loss`, whichever snapshots they are and wherever they are mounted (FL1, FN1, FN2, OP30). A failed first start on this release hides no reboot (CK4).
- Survivors that go back to before a recovery do not bring the replaced cohort back (FJ10). A merge of checkpoints keeps an accepted outage (RC5).
- A client that has only read, has restarted or has missed an epoch refuses an arc that has gone back (R440).
- A peer keeps released data of a history that its arc has lost (J5), and is blank in one that it returns to (J6). A store that was set aside stays while a nearby arc is out (R47).
- A handoff to peers that lag, or a restart just after one, no longer puts an arc out of reach. An arc that 0.4 stranded serves again once its old and new voters are upgraded.
- `leave` succeeds only once the arcs around the peer have proved that it has no place in them.
- A peer leaves its owner's other files alone, in its home and in `data/` (OP3, CR3). It notices a restored `data/` after a wipe (DK2), and a log that a share has lost (J3).
- A request id that the app made up never applies twice, whatever its clock and however long it sleeps (R67). A slow clock no longer fails its first write (R176, R210).
- Every error of a write has its request id, and a resend is never told `unavailable` (CL1).
- A `join` of unknown outcome can be run again (CL2).
- A crash, a quick restart or a page's reload forgets no write that may still apply (KN3, GW7, CL3).
- A read-only or limited device heeds the writes in doubt that its memory has noted (PC19).
- `accept` refuses a rekey that the app has no room to record. A rival could be accepted after it (PC17).
- A sorted page is of one instant (TX2).
- TypeScript options may have getters (CL6). Options that are a promise, a bare value or null are refused (CL23): await them, or leave them out.
- A trim or insert gives no length or version while another insert is pending (TX4). A guarded op across arcs is `invalid` only if its checks held at that instant (TX5).
- A last page of changes leaves no expired key in the copy, however many ttls the group has (PC4).
- A member's `denied` write cannot apply when its grant returns (J11). After clocks are put back, a recounted ttl gives its key a new version, and no dead reader's pin shows an overdue key (D9, D10).
- A short leap of the clocks that is undone no longer makes later dated writes expire at once (PC11). One coordinator's slow clock no longer lets a write land minutes late (PC9).
- A member's resend gets its first outcome after an account is closed or a right removed (ME3), and a payment with another note is `invalid` (ME4).
- The owner's writes are no longer `denied` once in 4,096 groups (ME11).
- A call does not apply after its resend was told `full`, even after a long cut or a stop of its clocks (KN5, R640); some cases remain. `check_failed` is told only once every arc has it (PC5).
- A mistyped app file overwrites no key while an arc is out, and a file that is lost later hides no counter that it only added to.
- A wrong clock spoils no invitation.
- `Usage` misses only the arcs that are out (TX3), and `DeleteGroup` counts only what it deleted (TX6).
- Only a member can resend an id that it drew (PC12), and an undone leap of the clocks denies no member (PC14).
- After a reset, the resend of a payment with other writes is not told to take a new id (FA1).
- A group's `DELETE` refuses an `Idempotency-Key`. It ignored one, so a resend deleted later writes.
- Redis's `SET` and `MSET` get `WRONGTYPE` on a collection, which they erased.
- Redis's `RPUSH` to an emptied list makes one with no ttl, and `EXPIRE` gives an emptied list none. New items could vanish with a hidden ttl. Outside scripts this needs rules 7.
- A Redis script gives what Redis gives, or is refused and changes nothing. Everyday Lua could store other values, and a script that caught its own time limit committed half of its writes.
- Redis commands are answered within 2.5 s, before go-redis would send them again and have them applied twice.
- A script stays loaded until `SCRIPT FLUSH`. An `EXEC` changes nothing if the gateway refuses one of its scripts, and after a failed `WATCH` it gets `UNAVAILABLE`, not null.
- `--prefix`, `--keep` and `--ttl` are refused if given twice.
- A currency sums to 0 wherever a restore stops, and if two overlap.
- `import --replace` deletes nothing if its app file is too old or a device's in an app with members, or the backup may not fit the quota (BK11, FI2). It holds its room among full holders before it removes anything, where the quota allows, and `--overwrite` checks the quota too.
- An interrupted import keeps the room that it held, and can be run again, also near its quota (FP1, FP2, FR1, FR2, OP29). One that loses its room to another import begins again (FP4). A restore that only just fits gives its members their accounts back (OP31).
- A restore of an app with members that is over its quota finishes, also after a rekey, when it can now delete (OP19, OP25, OP26). It carries on after several lost rekeys (OP22).
- Loans' records no longer use up a quota (FI1), and a write that is told `full` has not used its id up by failing a check (RU1).
- When the voters' clocks are put back by up to 5 minutes, an arc's time runs on, so a write of unknown outcome does not land late (PC9).
- An import without `--replace` refuses a history that differs from the file's.
- A killed import's late write brings back no deleted key, and an import continues no list that its app has edited.
- A damaged partial export replaces no `FILE.whole`.
- An export whose balances do not add up exits 4, keeps the last whole file, and can be imported.
- An export with a file from before a rekey is refused every time, and also if only payments' notes are unreadable.
- Stewards whose files forget a recovery cannot make a second one without a write-off and `--accept-loss` (KN13, R531), and rivals give out other versions (OP5).
- `recover` needs `--accept-loss` if a holder has another history of the arc (OP11).
- A routine checkpoint no longer lets voters serve that may have been replaced (OP10), and voters whose disks may have gone back are not counted as survivors (RC1).
- Re-anchoring needs `--accept-loss` (R82), and asks every peer that the steward has known whether the arc serves (J12).
- A dropped recovery is not published by signing its file again (ST1).
- `health` and `recover --all` call an arc out unless it commits a transaction for them (ST2, ST3). `apps` counts an arc that has just split, or lists it as left out (ST13).
- The recovery of one arc does not publish another's abandoned one (OP1), nor does any command while that arc is silent (OP9).
- `status` tells a leaver that may have an arc's last copy to keep running (CR10).

### Security

- A device whose file has only a checkpoint's outline fetches the whole after a minute, and so learns which peers are revoked (E12).
- `revoke` exits 75 while a revoked super-majority may still serve the key (FH1).
- A few addresses cannot shut a door (R1162), and a door sends an unproved address less than it got (LK3).
- One voter can no longer slow an arc with proposals for a far term.
- No app can stop an arc's writes with evidence in another order, and voters that came to differ that way repair themselves (LK1).
- No app can stop an arc or end a peer by its choice of a group's id (ME1, ME2), or stall a peer with one message (LK2).
- No app can run a peer out of memory with messages that swell when decoded (LK4).
- `verify --currency` checks a payment's currency (J15). Under Node, no door can inflate a message (M10).
- One member's flood no longer crowds out its app's other members (D5). Apps cannot stop others' large writes with ever new devices (R1160).
- A client serves nothing from a remembered cohort until a seed has given it the checkpoints (R980).
- No write that begins after a member's removal is sent under the old secret, and no arc can draw a fingerprint under a leaked one.
- Only its link opens an invitation. A device for the whole app could take the member's pass.
- In an app with members, a revoked file's secret seals nothing new.
- No Redis script or pattern can crash a gateway, or keep its cores or memory.
- No import gives back a closed account, a lowered credit limit, or a right that is being removed.
- A key that is named like a member's record no longer makes the exports of an app without members unrestorable.
- `revoke` exits 0 only once every arc has confirmed it (ST11, KN11). A steward whose admission key is revoked can publish (ST10).
- A dismissal outlasts its steward's seat (ST6), and a leftover file repeats no change of council (ST12).
- Another steward's plain `admit` neither lifts nor lowers a quota (OP7, OP16, OP17).
- A `--backup` device can hold an arc's writes back for only a twentieth of the time (J20).
- No late answer hides a revocation (J16).
- Clients from before 0.4 get at most a twentieth of a peer's time (J19). An arc that has split without end no longer makes a snapshot spin (J18), or fills a directory (R151).

### Outages and other promises

- An HTTPS page is no longer shut out for minutes after two short outages of its doors (CR14).
- A peer whose clock keeps it from voting warns, gives 503 at `/healthz`, is relieved (PC24), and takes no seat (PC26).
- A client that cannot reach the coordinator can list and follow a group whose keys are expiring (CL18).
- `Changes` fits its pages to a slow line, and phones have `OpenWithTimeout` (CL14). `Sorted` and new followers finish in a full arc (CL16). An invitation that has just expired is `not_found` (PC23).
- An arc that is out shrinks no other group's pages of changes (CL20), and pages grow again after a cut, however long the round trip (CL22).
- `Sorted` rereads only its page's keys if few have changed, and may end `unavailable` if its group changes faster than its line (CL21). Its first page reports keys whose names cannot be unsealed (CL26).
- After an outage, one edit does not end the watch of a list of over 4 MiB (CL19).
- A busy group's watchers no longer queue behind each other (CL12), and a group's watch ends with its device's card (CL15). Idle, it keeps to 10 MB a day (CL17).
- On a slow line, a watch gets a list or value that takes longer than its timeout (CL11). An idle watch of a group with only its own key does not download it again (CL10).
- Wiped voters that run halt for a recovery, and cannot be written off (ST5). `recover` halts nobody if no survivor accepts connections (J30).
- `recover` names a wait before it asks for write-offs (FQ3). Survivors whose disks went back may restart while the stewards sign (FO1).
- Members that cannot reach each other end their wait after a reboot through a third, once all three are upgraded (CR17).
- A member that missed a split joins one half while the other is out.
- A peer outlives a copy that does not fit beside its damaged store (DK5), and a full home when `data/` is on another disk (CR4).
- A metered or spent voter still relays between its arcs' members, so phones can restart beside it.
- A swinging budget no longer copies an arc again at each swing, and a voter that has copied again no longer holds up changes.
- A voter that boasts of its uplink no longer gets a busy arc back just after it is deposed.
- New voters on slow lines no longer fetch the same blocks many times.
- A voter that was seated while it copied still votes if it misses the next handoff or split.
- A store that two starts cannot read is set aside (DK1). A peer stops within 20 s though its disk hangs (KN17). Another `--month-starts` keeps the month's count (ST9).
- A large transaction across arcs that just fits the quota is no longer `full` (R334).
- A split forgets no room that pending transactions and snapshots take (D11).
- A limited device can export its group while other keys are being deleted (J51).
- An account that a restore leaves unusable is listed with a budget of 0 (OP12).
- Voters that differ in several arcs repair them all (FE1).
- Concurrent writes at the quota no longer take each other's loans until they time out (PC20).
- A member that is past its budget is told `full` (ME7). Budgets hold through edits of others' keys, new grants, restores and splits (ME8, ME10, D4).
- A page's `open()` waits at most 10 s for IndexedDB (V29).
- Only a step that a member signed counts against its budget (ME9, D3).
- Members can pay from an arc whose coordinator's clock is minutes slow (PC7).
- An app that is far over a lowered quota is told `full`, where its writes timed out (J28).
- A lookup no longer lets a transfer into an arc that is out freeze its payer (PC16).
- Clocks that were once wrong stop no later write across arcs (J34), and make no read `full` (R536).
- In an app with members, a limited device's write outside its groups is `denied`, where it timed out (CL8).
- One `RPUSH` takes 512 items (PC22).
- `Sorted` and `Changes` catch up in a busy group (PC1). Watches give news of long busy lists (PC6), on slow lines (V23) and beside other watchers (TX9), and end at `return()` (V28).
- A short cut no longer shuts a page out (CL5). Stale peers or a damaged note in a client's memory fail no request (CL4, CL7).
- After `accept --other-file-lost`, members can be listed and reset.
- A member's write no longer times out over the last few bytes of a loan.
- An idle client's transfer into an arc that is out no longer freezes the payer (TX1).
- One gateway's Redis transactions on a hot key no longer defeat each other.
- A stopping gateway answers scripts that wait, and HTTP requests with a long `timeout`.
- A member who may only post can `LREM` its own item when that is a list's last.
- An app that is over its quota can delete small keys (TX7). A restore may borrow all of another arc's share (BK7).
- `recover` finds the holder of a second history, and `rejoin --accept-loss` can give that history up.
- `revoke` and `write-off` stop no arc whose voter is only out of the steward's reach (ST4, KN8). No draft replaces an unfinished recovery (ST7).
- A checkpoint that is published after a later one shuts no client out (OP20). Two revocations at once stop no arc (OP21). No draft replaces an unfinished `--accept-outage` (OP18).
- An `--accept-outage` from a fast clock does not void later ones (PC25). A voter that alone has or lacks an overtaken quota still votes for that app's writes, and the quota's author signs no draft that lacks it (OP28).
- A peer whose `data/` is lost remembers the newest checkpoint (J13). An ended admission key reaches those who had a change of council first (OP23, OP24).
- Two stewards cannot put each other out across a cut (KN12, FG1). A revocation that is published late is counted again (OP8). Clients learn of a recovery that their checkpoint missed (KN18).
- A member can read absent keys while others are deleted (PC3), and draw an id with a wrong clock (PC15). A client on iOS does not spin after a suspension (M9).
- A split during an upgrade raises no arc's rules over voters that lack them (OP13). Standbys that lack them lose their places first (FL2).
- A peer that stops just after its fellows were replaced finds the ring again, even if nobody can dial it (HO6).
- Halves that voters of 0.4 split into rules 7 serve once those are upgraded (OP14).
- A newcomer declines a seat in an arc that has outgrown it since its copy (CR7). A leaver that restarts after its handoff finishes (CR9).
- A holder takes no more blocks near its disk's end (CR7b). It notices a hidden quota on ZFS or NFS (R660), and a link to an empty mount point (PC18).
- In a ring of one arc, a voter that missed many overwrites catches up if its disk has the room (CR18).
- Recent blocks no longer make a small disk `full` (CR16), and a learner no longer advises `recover` (J32).
- A peer on a full disk waits for room, where it exited at each start, and no copy takes its last room (FK2, FL4, R660). It leaves another peer's store untouched (DK6), sets aside one that lacks a marker (CR12), reports a read that hangs (CR13), and notices an absent disk under any mount point (CR15).
- A leap of the clock does not renew `--monthly-traffic` (R1127). The package upgrades a peer that `setup` installed (M11), and `setup` waits for one that is slow to start (J37).
- Newcomers that lack a burst of writes are not seated in a cohort that would need them (CR11).
- A past burst no longer keeps the coordinator's role behind a relay (HO8).
- On Linux, a peer's own connection no longer keeps it from opening a port in its router (CK7).

### Costs

- A cursor of changes gets `reset` whenever it passes between a client of version 0.4 and a later one (CL13).
- A peer whose clock is over 5 minutes out holds no arc that others can take (PC24), and once right may have no vote until the next churn (CK5). An arc whose voters are all that far out gets no newcomers (FN3).
- A cursor of changes from version 0.4 gets one `reset` (CL13).
- A recovery needs 10 voters of 19 halted or written off, and 10 survivors to keep every saved write. It needed 7.
- `health` has each arc commit one block. A revocation reaches every arc's members.
- If more than f voters start together while a member is dead, they sign 5 s later. If half have rebooted or are away, they wait for it, or for the stewards. Among four voters, one reboot can be enough.
- A client that reads a newer version makes one more lookup, at most once a second for each arc.
- A voter keeps up to about two minutes of blocks for a newcomer that lags.
- `leave` waits while any nearby arc is out, and names it.
- A page takes one more round trip to open a door by WebTransport.
- After a rekey, a device's write to a group that has lost all its members is `denied` until `accept` or the app's own file renews its secret. So is a note to a member who has not been reset.
- A client that remembers syncs a small file before each batch of writes: about 6 ms more for a lone write on a busy disk.
- A request id that the app made up takes 44 bytes for good in each group that it touches, and one more read at each voter (R67).
- A write that may be a resend begins no attempt after 50 s, by its machine's clocks or by its arc's time, whatever its timeout. It first asks for that time if it has not heard it for 20 s. After both of a machine's clocks have stopped, or just after it has heard an answer a minute late, its first such write to each arc may end retryably (R640, FP3).
- `import --replace` and `--overwrite` read the app once more, and may write padding for a while. In a full arc they refuse a file that needs more room than the app gives up there (FI2). Near the quota, a running app may be told `full` for a moment (FP5).
- A sorted page takes one more read, and several if its keys are changing. If over 128 change, it fetches all of the group's changed values (CL21).
- A key with a ttl in a `{group}` takes 67 bytes more (PC4). A transaction across arcs with an unsuited op locks its keys until it is resolved (TX5).
- One member gets a quarter of its app's 2 MB/s through a relay (D5).
- In an app that has lost a file, a client's first change to each counter or list takes one more round trip.
- In an app with members, every write but a payment with no note takes one more read: 401 ms against 241 ms, in the simulator.
- A write that 0.1 or 0.2 applied gets `outcome_unknown` if it is resent after a rekey.
- A write across arcs first probes those that its client has not heard from for 10 s, which takes one more block.
- Redis's `SET` takes three trips to the ring, not one, when it replaces a counter or a list.
- A Redis command has 2.5 s by default, not 5 s, and its wait in a pipeline counts.
- `import --replace` and `--overwrite` refuse a file that only just fits the quota, unless the app has nothing to lose (FI2).
- An import stops if its app keeps deleting many keys beside it.
- A long list that 0.4 left half imported needs `--overwrite`.

## Version 0.4

### Losses and wrong answers

- A checkpoint ends a running client's or peer's trust in any cohort that the retired keys had made up (R700). A peer that had joined one leaves it, or warns (R714).
- A write that is resent across the upgrade gets its first result or `outcome_unknown`, never another refusal (R312, R521).
- `recover --accept-loss` refuses while a super-majority is missing, until the council names those that are gone with the new `write-off` (R40).
- A checkpoint no longer undoes a change of council that it missed (R513, R533). A steward whose own checkpoint was overtaken can sign the one that repeats it (R516).
- A mistyped app file that has been in use no longer calls sound keys absent, or gets a checksum (R359, R650). A sound one is not locked out by other apps' data, and `accept --app` needs no card (R651).
- Every request id that a client, a command or a gateway draws carries its date, so no resend of it applies twice (R67). `NewRequestID`, `ringcohort request-id` and `POST /v1/request-ids` draw one in advance.
- A write of unknown outcome can no longer land after the same client's, or the next command's, read, listing, scan or write of its keys (R493), or after its resend was told `full` (R640).
- A copied or restored home no longer votes as if it were current (K3), and a client with a receipt tells two histories apart even if the clocks went back (R440).
- A holder never gives up a copy that nobody can vouch for, until its owner runs the new `ringcohort rejoin ARC` (R32).
- A cohort that is behind the newest checkpoint, such as the loser of two recoveries, serves no client (R531).

### Added

- `FirstSending` says that an app's own request id is new. That, or a dated id, is served however slow the clock (R176).
- Keys can expire, in every client and in backups. Redis clients also gain `UNLINK`.
- Collections, whose entries never conflict, for histories; reads of the newest items; capped lists; `LINDEX` and `LTRIM`.
- Apps with members who do not trust each other: invitations, rights, budgets, authors and accounts.
- A group's changes since a cursor, watching a group, sorted and prefix reads, bulk delete and usage. `full` says what takes the room.
- Redis clients gain scripts, `SCAN`, `KEYS`, `GETDEL` and `FLUSHDB`.
- A device's file stays under 50 kB on a ring of 4,096 arcs.
- For volunteers: `setup`, Debian packages, static programs and `--monthly-traffic`.
- Web pages and Node use the ring directly, through an npm package. Every public peer lets them in at its usual port, and `dev` serves an example once the package is built.
- Watches are pushed. An idle one costs under 10 MB a day at any size, and phones have them too.
- Bridges make a cohort's proof as small as 3 kB, where a month's lineage was up to 1 MB: for new clients, for transactions across arcs, and in receipts. New receipts have format 2, which earlier releases cannot check.
- Peers and clients keep arcs' cohorts on disk. A first contact takes 3 round trips to read and 5 to write. A page's write takes about 6, and one without UDP 7.
- For stewards: `quota`, which binds an app's old cards too; `health`; `apps`; and `recover --all`.
- One `checkpoint` renews every anchor however large the ring, oldest first, and resumes if it is interrupted. `--oldest` bounds it. `status` and `health` go by the oldest anchor.
- `device --backup` makes a read-only device that can export an app in use (R220). `room` lets peers take an outsize arc (R252).
- A peer opens a port in its router by PCP, NAT-PMP or UPnP, and is public only once another has dialled it back. `status` has `reachable`.
- Public peers relay sealed packets for those behind NAT, which can now serve copies, and coordinate if no public voter can. A `--metered` peer relays nothing.
- Exports and imports of small keys are many times faster, and an export takes far less memory.
- Keys are indexed by app, so a scan or export reads no other app's data. Arcs build the index by themselves.
- `export --group` and `export --allow-missing` work while other arcs are out. `import --replace` refuses such a file.

### Mended

- Peers take less CPU, most of all on ext4, and use one thread until they are busy, unless `GOMAXPROCS` is set. Transfers wait less in a backlog.
- A small write waits for one sync, not two. Reads and writes share more rounds, and reads spare the farthest voters.
- An overloaded arc refuses early and keeps its rate, under writes from many apps, large writes (R322), transfers or reads. No voter is barred for falling behind, and a coordinator that boasts of its uplink or fails most of an app's writes is replaced. A write of over 64 KiB takes one more round trip.
- Reads no longer stall an arc whose coordinator's uplink is full (R1051). A peer behind NAT is not taken for dead while it copies (R1052).
- A busy arc moves to a coordinator whose uplink can carry it, and voters pass its blocks on if none can. Reads of many hot keys no longer time out.
- Transactions across arcs wait their turn for a key instead of trying again. Reads of hot keys, and payments between busy accounts, wait less.
- Lapsed request ids no longer keep an idle arc `full` (V3).
- `recover` and `revoke` count no voter that is in an earlier cohort, or whose disk hangs (R522, R532).
- A nearly full peer serves reads while it takes room back (P3). A slow lender no longer fails a write that has time left (R890).
- An arc now refills all of its standbys, 7 by default and not 3. Volunteers store about a tenth more.
- After a storm that leaves no standby, newcomers are seated at once, and vote when their copies end.
- Arcs no longer change their voters late after a long storm (R1401), or because voters pause (R1661). Copies no longer overdrive a slow uplink (R1400), starve at throttled holders (R1660), or yield for ever to a liar (R1204).
- Voters are polled before each change of cohort, so an outdated report no longer costs a peer its vote.
- Gets in several arcs take no locks, unless keys of two arcs keep changing, and never while one of the arcs is silent. They no longer hold up transfers. Like gets in one arc, they then have no receipt.
- An app's large gets and listings no longer fill the room in which its small gets wait (R68).
- UDP follows a name to its new address, works for a client with only IPv6, and on Linux for a peer's second address (R670).
- Copies are faster on fast lines, on slow ones and without UDP, and those that a seat or a stopped arc waits for go first. A fast copy no longer stalls and advises deleting keys (R680).
- An app that fills btrfs, XFS, ZFS or a disk quota is told `full`, and peers carry on (R660, R661). Peers run under `ulimit -v` (R664).
- Peers write less to their disks, and serve more at full load. A btrfs quota no longer hides room (R1030).
- A restarted peer no longer takes much of a small ring for lost for an hour (R1701).
- Commands and peers work on shares and in containers, or say what to do (R663).

## Version 0.3

### Lost data and wrong answers

- A write could apply twice after a sleep, a long hold or leaps of the clocks, or apply after `unavailable`. Such a call now ends `outcome_unknown`. One case is left, of a sleep with a fast clock (R67).
- Homes restored from backups no longer roll an arc back while any holder of the newer writes is in reach, or for a running client that made them (but see R440), once the arc runs rules 5 (R32). Holders that meet two histories keep their data and stop, and none drops its data until voters show that the arc descends from it.
- Retired keys can no longer borrow the signature of a voter that missed its seat, once a checkpoint names cohorts of rules 5.
- A voter that lost its disk can no longer help liars fork its arc, or forget that loss in a recovery.
- A replaced generation signs nothing once it has the recovery's checkpoint, or after an outage of 12 hours. `recover` uses standbys, and never goes below a block that is proved to be committed. It counts a survivor that is too far behind to catch up.
- Two stewards can no longer recover one arc on both sides of a cut, unless they accept loss, and then only one side serves once the two meet, even if either has split. `recover` refuses survivors that slept through a handoff or a split, if it can reach a later holder, also among peers that the steward remembered earlier. Restored homes of a former cohort ask other peers before they serve.
- A captured arc can no longer hand over, overwrite, hide, misdate or abort another arc's data, or crash its peers and clients. Its junk leaves its holders' other arcs room to grow, and its splits hold back no other arc's anchor.
- A captured arc's results count for no other arc's keys, and its empty blocks, lineages and anchors are bounded.
- Liars can no longer win seats by stalling copies, splitting invitations, keeping old reports, claiming copies or feeding voters slowly.
- No `checkpoint`, `sign`, `revoke` or `recover` can put an arc out of reach. `checkpoint --reanchor` brings back one that an earlier checkpoint did.
- `revoke` counts only voters that say they can vote. `recover` can be run again if it was interrupted as it published.
- A change of council outlasts an overlapping `checkpoint` or `revoke`, unless that one's drafter has signed a change that was unfinished or abandoned (R513). Stewards' commands that overlap still do not all take effect, as the second release promised. Of two changes of council only one holds, and the other's command fails only if it learns of that before it ends (R533). A `revoke` that a raised threshold overtakes fails, and another steward can repeat it.
- `revoke` succeeds only once more than f voters of an arc in each half of the ring have stored it, and a revocation survives a change of council. After a rekey, nothing is sealed with the leaked secret, and it cannot test guesses at new values.
- App files have a checksum, so one with a mistyped secret is refused. An older file is checked against the stored keys, and an export that cannot read the app's keys leaves the old backup alone. `import --replace` deletes nothing with such a file, or with an export that is cut inside its first checksum.
- A resend gets no `invalid` while a rekey's revocation spreads, or from a file that lacks the first sending's secret. A plain `import` no longer extends an app's own list.
- An interrupted import's late writes no longer undo its rerun, or the app's later writes. An import that has changed keys exits 76, not 75, so rerun it on either.
- A used `Idempotency-Key` is refused with another list in `If-Match`.
- `export --live` no longer mixes instants within a long list. A file from `rekey --also` seals with the secret of the file that is still in use.
- A Redis pipeline takes a few trips, so stock clients no longer time out and apply it again. A gateway that stops answers what it has begun.
- A key whose secret was lost is listed and exported once it has been written again. A failed request's id is remembered in all of its arcs, and concurrent resends are not told that theirs is too old.
- `AbsentSince` and Redis `WATCH` notice every deletion, and writes that cancel out. A mark that follows its transaction's own delete holds. An emptied list is absent to Redis, and a push costs only its own size.
- `DELETE /v1/keys/why?` no longer deletes `why`, and an HTTP/1.0 `PUT` of unknown length no longer saves an empty value.
- `device --group '{members}ada'` is refused, and `Max` on a transfer bounds the payee.
- A second damaged store no longer displaces the first, and a failed read or a power cut during a start is not taken for damage.

### Stops and crashes

- An old checkpoint no longer stops transactions across arcs, and lineages of any length travel in pages.
- Peers that miss their own handoff, sleep through a split or are invited back keep their votes and copies, through an outage of any length. Phones no longer take the last seats of peers that accept connections.
- Overload ends with its cause: queued requests expire, a busy arc outlives its coordinator, and one app's flood or scans stop no other app. Clients' retries no longer swamp the voters, and voters on equally slow lines keep their coordinator (but see R233 for the slowest).
- A busy arc no longer reads its disk for every request, and a write that is dropped once is sent again in time. Bursts of large writes leave room for other apps, and large transactions across arcs no longer waste each other's work (but see R322).
- A peer's connections and messages keep within its machine's files and memory, and neither a first copy nor the store's freed blocks stay in memory.
- TCP carries what UDP cannot, and clients follow peers that move. `admit` and `invite` take `--via`, and `device` takes `--remember`.
- No card can exhaust a peer with packets, connections, queries, waiting writes, junk checkpoints or costly messages: each kind is charged. A forged packet cannot end a session.
- Large replies that nobody waits for are taken back, and a copy ends over 80 kbit/s. `mobile`'s `Status` returns if the store fails during it, and gives an error after `Stop`.
- A lying coordinator is replaced by a time that it cannot put off, at the cost of one failover (two under older rules), though it leaves out only large writes or other apps shield it. Lying standbys cannot keep a dead voter seated.
- Neither a liar, a dead client nor a request that gave up keeps a key locked, after an outage or a leap of the clocks too. Reads across arcs no longer fill an app's room then.
- A client whose clock is ahead gets its turn on busy keys, as do all while an arc's time stands still.
- Long lists can be read and watched while they grow (`Result.Mark`, `Op.Unedited`), and a busy ledger can be scanned.
- Stewards' commands wait out a brief silence, and a silent arc holds up no other's anchor or recovery.
- A failed store stops only the peer on a phone, and not its app. A nearly full store pauses for seconds, not for half a minute, unless another program is taking all of its disk, and a hung disk is reported.
- A voter whose disk hangs is replaced, not barred, and `status` names the disk. One that missed a large write catches up in a second.
- Redis `DEL` of a busy key succeeds. Long Redis pipelines, stalled HTTP callers, huge transactions, watches behind nginx and imports of long lists no longer hang.

### Other promises

- Sound voters change only within a minute of churn. A newcomer whose copy is slow stands by until the next. A report that was withdrawn while the coordinator changed no longer costs a newcomer its vote (R430).
- `leave` just after another voter has died no longer stops a small ring. It waits until the rest can serve without it. On a peer that has lost its data, it waits until the ring has been heard, and `status` says `seeking` meanwhile.
- An arc goes back to a peer that shed it only when a loss calls for a copy, one peer for each, and more only after a seat has had no taker for 5 s. A lost voter is replaced even if the only takers are left with little slack. Strangers that never finish a copy hold up no seat, and a willing peer is found anywhere in its reach. Phones are no longer sent copies for a seat that is kept for peers that accept connections.
- An app in use can be exported at one instant, from a snapshot, though not by a read-only device (R220).
- An app can use most of its quota wherever its keys lie, since arcs lend each other room.
- Quota that an arc had borrowed comes back after a recovery that lost the loan. A write is not told `full` while its lenders are out, and a transaction that can never fit is.
- A backup fits the quota that it was made under, and usage is counted afresh after a split.
- Deleted values also leave staged copies, interrupted copies, stores that were set aside, and arcs whose time stands far ahead.
- `peer --metered` and `mobile`'s `SetMetered` set what the manual describes. Files in UTF-16 are read, and `App.Device` can be called from other modules.
- `ringlab` fails a run in which a sound arc stops answering, or voters change late. [ringstress](../ringstress/README.md) checks the promises from outside.
- The error for a locked key no longer blames its sound arc. An export or import on a slow link retries alone a key that was larger than it had guessed.

### Costs

| What | Cost |
|---|---|
| An arc that has been out for about 12 hours | It serves again only when all of its voters and standbys are back, or after `checkpoint --accept-outage` |
| An uplink that has been as slow as 80 kbit/s | It takes about 25 s to reach full speed again, where it took 5 |
| An app file with no checksum | A client's requests wait for a readable key, or until all keys have been seen. With few keys on a large ring, or none in reach, they are `unavailable` until `accept --secrets-compared` |
| An arc that is far larger than a peer's others | It is shed, or `full`, sooner: at 75% of the old size beside one empty arc. Near that size it gets no new standbys, and past it, it needs a larger peer to replace a holder |
| An arc that few peers which accept connections offer | It may have only 4 such voters, since those that withdraw give way to phones |
| A restarted voter | It waits up to 5 s for silent members, and for the six nearest peers outside its cohort, before it signs |
| A change of council | Its checkpoint skips 100 numbers. A steward who signed one that is abandoned must draft the next checkpoint that she signs |
| Revoking a peer | It waits its whole timeout for a running voter that cannot vote, and does not count one that is too slow to answer |
| A recovery | More than half of the council must sign, whatever its threshold, unless loss is accepted |
| A write whose check fails | Its id takes as much room as a successful one's. Across arcs it is reported a block or two later, or 1.5 s if one of them is silent |
| A transaction across arcs with an op that does not suit its key | Its `invalid` waits for the other arcs' checks, which now come first. If one is silent or keeps a key locked, the call ends `unavailable` or `outcome_unknown` instead, and its keys in the other arcs stay locked meanwhile |
| A recovered arc whose rival's checkpoint wins | It is out for every client until `checkpoint --reanchor --accept-loss`, if the rival does not serve |
| A list that an earlier release's `import` left unfinished | It needs `--overwrite` |
| Every arc in one half of the ring is out | `revoke` reaches the other half, but exits with an error. So does `checkpoint`, if that half has several arcs or it revokes a key |
| A rekeyed app's writes | Each nonce has 128 random bits and a note, and each remembered request takes up to 10 bytes more. After a file was lost, a write may move a counter's or list's name to the newest secret |
| Proof of two histories | The arc stops until the stewards recover it |
| Lineages under rules 5 | They are about twice as long, and pass the second release's 2 MiB after two months with no checkpoint. With an old checkpoint, more new clients on phones time out. Its clients' transactions across arcs may wait for a lookup, and the receipts that they save may be marked `Retired`, though they still verify. Voters ask each fellow that was in no certificate for one signature an epoch. One that stops before it has those may stay out of the arc until the next checkpoint |
| A holder that lags too far for blocks | It asks the voters first, which takes a round trip, or 3 s under older rules. It stays out until more than f show its last block (R301), or, if that block is of older rules and any deny it, until more than 2f answer |
| A revoked app's key in a captured arc | For an hour after a holder learns of the revocation, that key can still take the arc past its room |
| An arc's past | Each holder stores 115 kB for every 2,000 terms, and at most about 6 MB more outside its budget. A newcomer gets that once from each voter, and a page again if a handoff interrupts it. Every member also gets 40 kB from each voter after each 1,000 terms. `leave` waits while newcomers fetch it: 10 s for each 1,000 milestones in its last answer, and at most 3 minutes after the handoff |
| A write after which its arc is idle | One more sync on each holder, which no answer waits for |
| A write to an arc that the client has not heard from for 18 minutes | It first waits one block. A write gives up after 18 minutes |
| An arc's time that goes back after a leap | Reads across arcs may take four attempts while it passes the same dates again |
| Voters' clocks that go back by over 6 minutes | Clients of earlier releases cannot write to that arc until it passes the wrong time |
| A write that passes its arc's share of a quota | It waits for loans, and a true `full` comes only after up to 128 arcs have been asked. A device of a few groups can use up most of the app's quota, and so can a captured arc (R212). An import may pass the quota by about a sixteenth |
| A write with the app's own id, from a clock that is over 18 minutes behind the voters' | It is `unavailable` once for each arc, sleep and restart, and its retry is served. Commands need their `--remember` file for that |
| A change of coordinator | One more round trip, and under rules 5 the term that `status` shows rises by a whole round of turns. One that leaves out a write in a busy arc lasts about 11 s, where it lasted 5 |
| Seats | They go to the nearest peers that had a copy in time, which favours liars, though too little to move the odds. An arc that has lost a voter and every standby makes up to six more copies at once |
| A write across arcs while one is back from a leap of its clocks and another is not | It is `unavailable` for two hours or more |
| A client that can reach only voters other than the coordinator | It writes about 20 kB a second |
| A holder of an idle arc | A sync when it is asked whether it can vote, at most one a second |
| A disk that another program fills as fast as it can | That program gets about 10 MiB more of the store's working room |
| An export of an app in use | It holds the app's writes back for a few round trips, or for up to 30 s if the export dies then. What changes while it reads counts twice against the quota, until a write needs the room |
| `import --overwrite` or `--replace` beside a running app | It stops at a key that the app writes faster than it can read and write it |
| A write with an id and several tags in `If-Match` | One more trip, if its lowest tag misses |
| Export and import | They keep only 1 MiB of values under way, so that a slow link carries them. An import of many small keys near the quota waits hours for room |
| Waiting writes and reads | All of a peer's arcs share a 16th of its memory, so a small machine says `overloaded` sooner |
| A session that a peer has forgotten without a restart, or that the second release has lost | It is replaced about 150 ms later |
| A ring that has split more than 64-fold since its last checkpoint | It needs a second one to give every arc an anchor of its own |
| An app that has used its quota, while an arc that might lend it room, or owes some, is out | It gets `unavailable`, and not `full` |
| Scans | They pass other apps' data at 32 MiB a second in each arc |
| Drafts of checkpoints with new anchors | They expire after 10 days. `revoke` and `dismiss` no longer retire cohorts |
| Reads and transfers across arcs that contend for a few keys | [8 to 12% more](bugs/L5-deadlock-waits.md) traffic between peers. More of them time out on peers that are short of CPU |
| A transaction of 16 KiB or more across arcs | One more round trip, or about twice the time if its first arc has another under way. Near the arcs' capacity, [about half can time out](bugs/R203-large-transactions-collapse.md) where an eighth did |
| A client whose own line loses over 9% or is filled by another upload, while its peer is crowded | Its large writes take several times as long, and can time out |
| A censor of writes of about 3 to 16 KiB | It lasts up to 2.5 s longer |
| Throughput | See [the measurement](cost-of-the-fixes.md) |
| Formats | Rules 5, new kinds of message and a packet flag that the second release skips, and optional members in app files, drafts and settings |

## Version 0.2

Fixed:

- A few lying voters could unseat live ones, give seats to far accomplices, or freeze a cohort. The next cohort now follows from what a super-majority has each seen for itself.
- One peer's invitation could make others copy an arc, overfill them or zero their offers. A copy now needs f + 1 voters.
- An arc whose bytes were at one position split again and again. Arcs no longer split for load, nor for size unless that divides them.
- Far less data moves: an arc makes a new standby only below 22 live holders, and takes back those that return.
- False addresses no longer keep a dead voter seated or a newcomer out, and old contacts no longer pass for a cut.
- A lying coordinator can no longer stop an arc by hiding certificates, or by piling up large blocks.
- A coordinator that only answered "overloaded" could shut a client out for good.
- An arc's blocks go only to its members and to peers that were invited to it.
- A read-only card could fill or crash every holder of an arc, and an app could stall one. A block's work is now bounded, all that an app stores counts against its quota and `full`, and reads store no values.
- One app could fill an arc for all the others. A full arc now keeps a reserve for apps that did not fill it.
- A request id that was used again with other values was taken for a resend, and those values were lost. It is now `invalid`. A device that only reads can no longer take a write's id.
- A resend from a fast clock could apply twice. Ids are now remembered for 91 minutes.
- Where few voters accept connections, their word alone made a write's refusal final. It is now `outcome_unknown`.
- After every clock had been far ahead for a few writes, devices with expiring cards could not write again.
- After about 520 days with no checkpoint, peers took their own stores for damaged.
- No command overwrites a file of secret keys, cuts a symbolic link, or leaves root's files in another user's directory. Two exports to one file cannot overlap, and an interrupted one leaves nothing unsealed.
- `import` refuses an export that was cut short or changed (pass `--edited` if you changed it), and reports keys that the file lacks. `import --replace` deletes them.
- An export could miss half of a transaction that passed through a short-lived key, or mix instants in a long list. It now finds one instant or refuses.
- Keys that are not UTF-8 come back whole, as `key_base64` in JSON. Exports made by the first release have lost such names: export again.
- A device can neither forge a name in a listing nor break listings and exports. Unreadable keys are reported, and `delete --blinded` removes them.
- `verify` refuses another app's receipt, and marks every receipt that rests on retired keys.
- A rekeyed file seals with its new secret only once the old keys are revoked. `accept` needs the ring for such a file, and refuses one that would split the data. `rekey --also` merges two that have.
- Guards are honoured or refused: `Content-Range`, digests, lists and weak tags in `If-Match`, an empty `Idempotency-Key` or flag, `null` in a transaction, and a failed Redis `WATCH`. Numbers in flags are decimal. A saved write exits 0.
- Redis `WATCH` missed an absent key that was made and deleted again. Go has the same guard, as `Check.AbsentSince`.
- Clones of a virtual machine no longer repeat nonces and request ids.
- `recover` counts the survivors before it halts them, so a refusal changes nothing. It also finishes a recovery that left some halted in an arc that serves again.
- No later checkpoint undoes a revocation, a recovery or a steward's removal, and stewards' commands that overlap all take effect.
- A revocation that would stop an arc is refused; the new `dismiss` has the peers hand over first. Revoked peers are told, and stop voting.
- A revoked app or device gets `denied`, where it was told to retry.
- `admit` keeps an app's quota when it replaces its card, and refuses keys that other stewards have revoked.
- Stewards' commands replace only files of their own kind, and `sign --show` reads a charter.
- Neither a steward's wrong clock nor a lying survivor can keep other survivors out of a recovery.
- No voter can make sound holders discard their copies, or stop others' copies or scrubs. A holder keeps its data until a verified replacement is on its disk, and only members and invited peers can copy an arc.
- A peer whose log was deleted or cut, or whose `data/` came from a backup, voted as if it had lost nothing. It now notices, and catches up first.
- A peer refuses another peer's `data/`, whose votes it took for its own. A home that has lost its `card.json` takes no card with another position.
- A missing or empty table or manifest stopped a peer at every start. It now copies its arcs afresh, also when `data/` is a link or its own disk.
- Overwrites could fill a peer's disk and stop it for good. A full ring now serves reads, overwrites and deletes.
- A stalled or closed log reader, or a closed terminal, could block or end a peer.
- `status` warns when old files cannot be deleted, so that deleted values are not being erased.

Changed:

- Transactions across arcs are faster: nearly all ask their arcs at once, and coordinators pass votes straight to each other. Arcs say which keys are busy, so short-lived clients do as well as servers.
- A write no longer waits for the block before it, nor a read for a write. The first release cannot check some new receipts; this one checks both.
- Coordinators send less: messages are compressed, cards and certificates go once, and other voters feed the standbys.
- Peers talk over UDP, so a lossy home line carries over 90% of its uplink and not 5%, and copies no longer delay votes. Open a public peer's port for UDP as well as TCP.
- A busy arc moves its coordinator's role off a slow uplink, and replaces a coordinator that falls silent within half a second.
- A new peer offers up to 20 GB by default, and a phone 2 GB. A home remembers its capacity, so raise an older one with `--capacity`: the old defaults cannot hold 100 MB of data for each peer.
- `init` and `sign` print the odds that colluders capture an arc. They are higher than the threat model used to say: about 15% a year, not 1.7%, for 2% of 40,000 peers and 19 voters.
- `revoke KEY --keep-existing` ends a steward's admission key and keeps its known cards, and `checkpoint --council` now does that for a steward whom it leaves out. Peers learn an app's card when it first uses this release, so pass idle apps' cards with `--keep`. Run it for any steward who left the council earlier.
- A peer that loses its place in an arc keeps its copy while it has room, so that a recall fetches only what has changed. Peers therefore use more of their capacity.
- `--quota` on a new card is for the whole ring, shared evenly among its arcs. Cards that exist keep their quota for each arc.
- A device's card may name at most 1,024 groups, and a transaction may trim only one list of over 32 MiB in each arc.
- `ringlab` fails a run if any lull leaves an arc unsettled for 60 s, if any arc bounces, or if a promise that the scenario `exercises` goes unchecked. It decides busy counters, and reports streams, classes, bytes by kind and each promise's coverage. `--history` writes every request, and `sim --trace` explains the slowest.
- The lab has real packets, TCP windows, queues and routers, and declared data costs its copies, so a scenario's figures are worse than before. Scenarios can have devices, old rings and payments with histories. `home-storm.json` and `home-hot.json` replace `short-storm.json` and `hot-account.json`.
- A checkpoint must be signed within about 1,500 epochs of its draft, which is two weeks or more.
- A coordinator that proposes two blocks in one round is replaced, but no longer barred: any liar could avoid that. `barred` in `status` now lists voters that are kept out for not voting.
