# A lowered quota binds

## The problem

Voters went by the card in the request. After `admit --quota 1MB`, an app with its old 100 MB card saved six values of 900 kB, and `admit` said nothing.
A block must run alike on every holder, whichever checkpoints each has, so the quota cannot simply be looked up when the block runs.

## Options

| Design | Result |
|---|---|
| The checkpoint carries a new card, and voters refuse earlier ones | Not built. The card dies with its issuer's key, and covers one of the app's keys only |
| The client names the council's quota in its grant, and voters refuse any other | Built first. With four changes under a load of transfers, 20 simulated peers saved 92.1%: a client that had the checkpoint was refused by every arc that did not yet. A refusal is no vote either, so the first write past a lowered quota ended `outcome_unknown`, and not `full` |
| Voters accept any quota that is no higher than theirs | Not built. A lying coordinator could name one byte, and have a false `full` certified |
| **The voter that takes a request in writes the quota into it** | 100% saved in the same test, at a lower rate of transfers and with 20 s after each change. The app's signature never covered the grant, so the client need not know |

The chosen design has two more parts. A voter goes on writing the old quota for 20 s after it hears of a checkpoint, and accepts it in blocks for 80 s, so voters that hear at different
times still agree. And a refusal's text names the quota that it went by. A client that knows another fetches the checkpoint before it borrows or gives up, since loans are counted in parts of the quota.
The text only prompts that: a captured arc that named a tiny quota would otherwise be lent far more than its four shares.

A clause has the number of the checkpoint that set it. Without that, a checkpoint drafted in ignorance would bring the older quota back, since each repeats the clauses that it knows.

## What is left

- A client that already has the checkpoint gets its quota at once, because a steward who raises one tries it straight away. If over f voters of that arc lack the checkpoint at that moment, they refuse the block, and the arc changes its coordinator. A revocation costs the same.
- A voter that restarts within the 80 s accepts only the new quota.
- `admit` can only compare with the cards that this steward has seen.
- Fetched blocks are not checked for their quota. A super-majority has signed them, and a captured arc could already forge one (R331).

My wrong guess was that gossip is fast enough for clients to wait out. It is not, even on 20 peers.
