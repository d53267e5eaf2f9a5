# Testing the operators' tools

Real peers at 3baa0ff9, each in a network namespace, with 4 voters unless stated. Each find repeated 3 times of 3, and its control passed.

## Finds

| Id | What happens | It takes | At fadff439, one run |
|---|---|---|---|
| OP1 | A lossless recovery of one arc publishes another's abandoned, lossy one. A confirmed write is lost | A failed publish, and two arcs out | Mended |
| OP9 | `invite` publishes such a recovery if its arc is out of the steward's reach. A confirmed write is lost | A failed publish, and a partial cut | Shows |
| OP10 | Voters that were off for 13 hours are written off, but an earlier checkpoint ends their lapse. What they confirm is lost | A long outage, and a cut | Not run |
| OP2 | One put by a limited device makes every export unimportable, with no warning | Plain use | Shows |
| OP3 | `setup --home` on a used folder overwrites, deletes or sets aside its owner's files | Plain use | Not run |
| OP4 | After a recovery halves a payment, exports succeed and no import takes them | `--accept-loss` | Shows |
| OP5 | Rival recoveries give out the same versions. A guarded put overwrites a value that it never saw | Two recoveries | Not run |
| OP7 | A second steward's plain `admit` lifts an app's quota | Plain use | Not run |
| OP8 | `invite` publishes an old revocation with no census, and an arc stops | A failed publish, and a death | Shows |
| OP6 | A holder of another history cannot rejoin, nor be recovered from until it is restarted | More than f old disks | Not run |

In OP10 and the other trials of the lapse, the ring's first seconds were run by the build with a settable clock, 13 hours back. All later steps used the unchanged program.

## What held

- **Exports and imports across recoveries.** Two runs on two arcs, with 4 and 7 voters: 11,295 transactions and 20 recoveries, after kills and pauses.
  All 338 finished exports matched one instant, 24 of them through an outage. All 260 restores that were compared were exact. Another 67 exports exited 75, of which 47 were a read-only device's.
- **The lapse,** in seven rings. With every holder back, the arc served: with phones, with a wiped standby, and after a handoff. With a standby missing it waited, until `checkpoint --accept-outage`.
  Lapsed survivors were recovered whole. Replaced voters behind a cut confirmed nothing, even after restarts.
- **`--reanchor`,** once. It needed `--accept-loss`, and chose the losing recovery. The former winner stopped, and rejoined after its data was deleted.
- **`rejoin`,** twice, with a kill 3 s and 15 s after it. The peer voted again, and an export had exactly the voters' keys.
- Of 67 hand-saved forms of a card, a request and a draft, each was read rightly or refused, but that `sign --show` gives a null serial as 0.
- `health`, `apps` and `recover --dry-run` did not leak an unpublished recovery.
- At fadff439, `health` and `recover` left a serving arc alone when it was full, mostly phones, or on the last release.

## Leads

- A gateway that had used the losing recovery was refused 10 s after the sides met, while new commands were served. How long that lasts was not measured.
- At 3baa0ff9, `health` gave a lapsed arc as "4 of 4 voters are up", with exit 0. ST2's fix should cover it.
- An `--allow-missing` export of an app with members could not be imported (once). By the code, a `--live` one can fail likewise.
- If `request.json` is lost before the card comes, `setup` refuses the home, and does not write the request again.
- `setup --home` beside a running peer stores its new flags, and then fails. Its help says that it restarts the peer.
- By the code, a copy after `rejoin` may not be below the holder's own height, and so could wait for long. In every try such a holder had halted first.

## Not reached

`setup` under systemd; 19 voters; a lapse by sleep, or by 12 real hours; an outage of 11 to 12 hours; `--reanchor --from`, and after splits; `rejoin` of a copy that nobody can vouch for;
an export that runs or resumes across a lossy recovery; watches across one. The leads on rekeys, dates and slow `full` were not tried. An arc's shrinking to one newcomer did not show in one run.
