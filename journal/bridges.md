# Bridges: making, storing and using short proofs

**The problem.** With a month-old checkpoint, every new client and every voter that met a cited arc fetched 0.5 to 1.2 MB of lineage. At c23e584 `devices` answered 11% of its writes,
`lanternfield` 31% and `first-citations` 81%. [The model](bridges-model.md) chose bridges and fixed their rules. The code keeps all of them, and is stricter in one place:
the model lets a peer take a seat that a bridge traces, and the code wants the lineage, since a holder must be able to give that to stewards and as the fall-back.

An earlier trial made its past bridges up and shared them in memory. It locked new clients out after a checkpoint, signed without checking the start, and could join a cohort that it knew only by a bridge.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The record | A bridge is a `Link` whose vote has no commit, signed for its own purpose. A path may mix both kinds | A list of bridges before the links, as in the trial. One handoff that replaces too many holders, or a past under an earlier release, would end all bridging until the next checkpoint. Pages, receipts and the checkpoint's rule would each be written twice |
| Who gathers | The coordinator, 3 s after a handoff: about 100 B to and from each signer, and 550 B to each member. A holder that has none at its next upkeep gathers its own | Every signer to every holder: 26 times the messages, and phones have no links to each other. Signing inside the ending's vote: a change to agreement, and standbys, who keep bridges short, do not vote |
| Where it starts | At the earliest cohort of the path with f + 1 voters among today's members, worked out afresh each time. So a bridge that an absence forced goes again when its voters return | A fixed start that only moves forward keeps every such bridge for good |
| Liars that never sign | A second draft, from the earliest start with 2f + 1 | Trying one start after another needs a timer, and never ends if epochs are short |
| A peer's directory | One, which ranks bridged cohorts apart. `Get` gives them; `At` hides them where the peer has data, a seat or an invitation | Two directories: each citation and route would ask both |
| A redirect | Has the whole short path | Only the links since the cohort that the client knows. It hears of each handoff before the bridge is made, so its path, and its receipts, would grow by a link each time |
| A refused proof | The same sender is asked for a whole short path, and then for the lineage | |

A peer still fetches the lineage of the arc that it lies in, unless it is metered. It is likely to hold that arc, and stewards look for a lost cohort there.

## Results

Simulated on seeds 21, 22 and 23, which nothing was tuned on, with the stored directory and the shorter first contact, and before [the review's](review-of-bridges-and-seats.md) fixes.
Every request was answered, and no promise broke.

| Scenario | All writes, p99 in ms | Busiest uplink |
|---|---|---|
| `lanternfield-100s`, calm | 660; 656; 649 | 23%; 46%; 24% |
| in the storm | 673; 684; 666 | 21%; 42%; 24% |
| `devices` with a year-old checkpoint, in the storm | 1,170; 1,280; 1,170 | 91%; 81%; 66% |
| `first-citations` | 403; 411; 449 | 23%; 22%; 24% |

So a year is near the most that `devices`' uplinks bear.

## A ring that really lived

`TestBridgesOfARingThatReallyLivedAreAsShortAsTheMadeUpOnes` replaces 64 holders, as the lab's past does in four months, among 64 short absences. The lab's past now makes its bridges with the product's own code.

| Voters | Handoffs | Lived | Made up |
|---|---|---|---|
| 19 (`-lived-voters 19`) | 229 | 2 bridges, 4.5 kB | 3 |
| 10, the default, since 19 takes 50 s | 237 | 6 bridges, 6.8 kB | 5 |

The test's first form drew its leavers from the voters alone, and got 4 bridges against 3. The lab's past loses all holders alike, so the test now does, and it allows one bridge more for the luck of the draw.
The lab's proofs are a link longer than those figures, since its past ends by replacing every holder at once. That was left as it is, to keep the scenarios as hard as they were.

## What went wrong

- **A new coordinator sent every cited proof again.** It is 5 to 7 kB, to 25 holders, for each arc cited. In `devices`, seed 1, a failover then took 8 s, and the storm's writes had a p99 of 2,330 ms with 12 unanswered.
  Now every holder notes what its arc's blocks have cited. The next run had no outage over 1 s, a p99 of 1,150 ms and none unanswered; it also had the first contact's race of TCP against UDP, which took 250 ms off the calm p99.
- **A client's route kept its first proof.** After a checkpoint its receipts had the voided bridges, and so were marked `Retired`.
- **A checkpoint between two arcs' answers** voids the first one's bridges. Each proof in a receipt now says how many of the file's checkpoints it rests on. The file has them once, and not once for each arc.
- **A checkpoint can void the only proof of a cited cohort that has just ended.** A voter then asks that arc's holders, who keep their last eight.
- **A bridge could replace a link that a skip rested on,** and stewards could be handed a bridged cohort. The review found both (R913, R910).

## Limits

Size follows how long volunteers stay. If nobody returns, and half the seats turn over every two hours, a month is 134 kB.
A past under an earlier release has no bridges, and gets them only as far back as f + 1 voters remain. The upgrade's checkpoint ends that.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Lineage

A client trusts the cohorts that the newest charter or checkpoint names. It trusts a later one if a trusted cohort's last certificate
names it, or if more than f voters signed both a trusted cohort's certificate and one of its own: one of those is honest, and an
honest peer signs only for a real cohort. Proofs use the second rule to skip epochs, but never a split, or the first or last
cohort to begin in a quarter of the day: checkpoints name those. A checkpoint ends trust in every cohort whose path lacks the
one that it names. Its holders warn. Unless the arc was recovered, they leave once an earlier cohort commits a fresh entry, but a whole copy waits for `rejoin`.

A handoff is believed only if it is to the same arc or a half of it, in the same generation and the next epoch, whoever signed it.

A peer that has missed a checkpoint could be shown a cohort that retired keys made up, and its signature would then vouch for that one.
So it stores the last cohort that it voted in for each arc, until a checkpoint retires it. It joins a later cohort, or names it to others, only if the path goes
through that one, or more than f of the voters that it saw sign there, or 2f of any, signed later links or have named the new cohort themselves. Failing all three, it stays out of the arc until the next checkpoint,
but still checks that arc's results for its other arcs. So each voter asks for the signatures that it has not seen.

In links that 0.1 or 0.2 signed, both rules count every voter, even one that never learnt of its seat. Version 0.2 stored all paths that way, so a peer that is sent one asks the arc's holders for theirs.

### Bridges

A *bridge* passes over many handoffs: f + 1 voters of a trusted cohort sign that a later one, within their arc and generation,
descends from it. One of them is honest, and signs only if its own proof passes through both. Clients, receipts and citing arcs use bridges. Stewards need the lineage, as does a peer that lies in the arc or has had a place there.

After each handoff the coordinator, or else each holder, gathers a bridge from the earliest cohort that still has f + 1 voters among the members. After a checkpoint or recovery they begin again from the new anchor.

### Long lineages

A long proof is cut to its end. A receiver that needs more pulls it in pages of 1 MiB, from one sender at a time. If bridges fail, it pulls the lineage.

| Message | Is cut if it has over | The receiver pulls from |
|---|---|---|
| Entries that cite another arc | 2 links, or 4 with bridges | that arc's holders, and the sender |
| An answer or redirect | 16 links, or 2 MiB for a holder | the sender |

Of cohorts with over 16 links, a directory keeps an arc's last eight, and 256 MiB under one anchor.
