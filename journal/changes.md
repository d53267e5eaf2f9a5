# A group's changes, and what builds on them

A shared list could not be watched, and a phone that had been offline had to list its whole group: 0.97 s and all of its bytes for 100,000 keys, on loopback.

| Option | A write | Finding one change in 100,000 keys |
|---|---|---|
| Each key notes when it changed, and a query filters the group | nothing more | every voter reads the group, in 25 pages |
| Order the keys by version | two more store writes | wrong: a version is reserved at the vote, and may be applied after a reader has passed it |
| **A log by the height of the last change or write lock** | two more store writes, and none for a second change in a block | under 1 kB read; 1.4 ms |

Only the last was built. A key with no tag has no entry, so most writes cost what they did. But `chat` is in the group of `{chat}x`, so a cursor carries that one key's version.
Keys that earlier rules stored have no entry either. So a reader begins with a listing, and no arc has to build anything after an upgrade.

## Deleted names

The design had them count against the quota, and give way when room is short. But to give way, a refused write would have to find its app's tombstones, which lie by position among all other apps'. If it failed,
an app that had emptied many groups could not even delete for a week. So they are bounded and free: 4 MiB for an app in an arc, and past that 192 bytes for each key that a group still has.
A start from scratch costs a reader the group's size, so more deleted names than keys would save it nothing.

Two traps showed on paper. A log that is dropped with its group's last tombstone could be made anew in the same block, so its floor is one above that block.
And a page may end before a locked key, but not before an overdue one, since voters' clocks would disagree about where it ends.

## Times

`go test ./cmd/ringcohort -run '^$' -bench Groups`, with four peers on loopback, on a busy machine. Medians are in ms.

| Go; `mobile`; HTTP; command | 10 keys | 100,000 keys |
|---|---|---|
| One change | 0.7; 6.3; 1.3; 17 | 1.4; 2.1; 2.0; 12 |
| A sorted page of 20, after the first | 1.9; 2.6; 1.5; 16 | 2.0; 2.5; 3.0; 1,030 |
| The app's usage, but for `mobile` | 1.4; 1.5; 13 | 3.2; 3.4; 13 |
| A put, until its group's watcher has it, in Go | 108 | 108 |
| Redis: a `SCAN`; `KEYS`; a script | 7; 4; 9 | 8; 765; not timed |

Of the watcher's wait, 100 ms is probably the quiet after which an idle arc's voters are told of a commit.

A command is a new client, so each sorted page fetches all the names. Keeping them on disk would put plain names there.

## An unreadable item

One item under a wrong secret used to fail every get of its list, and take the list out of every backup. It is now marked. That breaks programs which read `Value` blindly: they see an empty item.
Dropping it silently would have hidden the id that removes it, and made Redis's indexes disagree with the list's length.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

Cursors outlive restarts, handoffs and splits. `reset` means that yours is too old, is from another ring, or predates a recovered arc's checkpoint: drop the copy, and go on from here.
A group remembers 10,000 deletions for 7 days, which costs no quota. A full arc keeps about one for every ten keys. If the app's pass 4 MiB in an arc, it keeps about as many as it has keys.

**Sorted.** Holders cannot compare sealed names. Each client, so each tab or command, fetches them all once, up to 100,000, and then only their changes. It keeps 64 MiB of names, and a call that times out leaves the next less to fetch. Each page is of one instant, and only its limit bounds its size. A prefix is of the whole key, as in `{club}member/`,
