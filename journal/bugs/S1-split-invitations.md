# S1: four lying voters got eight seats

**How it showed.** Four public voters told five honest voters that they now only dialled out, and four more a little later. Their accomplices, the ring's farthest
public peers, got the four seats that seemed free, past six nearer honest peers.

**Cause.** A stranger copies on f + 1 invitations, but each voter passed it over on the outcome of its own. With few honest invitations, the liars' false sizes
made it decline to everyone. With no false sizes it stayed willing, was found late, and was then left uninvited for five minutes, during which the next group came.

**Fix.** Three rules give one invariant: the honest voters that name a stranger, who are more than f, have invited each nearer one together for its full time.

- A stranger declines only on the size that the asker gave.
- A voter never stops inviting a late peer while it wants another stranger, and one that it had given up on gets a new turn first.
- An invitation counts, in its epoch, for as long as a report does. Otherwise liars could close the vacancy for one group, keep its reports and open it for the next.

**Tests.** `liars/vacancies_test.go`.

**Cost.** A peer may start a copy on invitations up to 200 s old.

**Rejected.** Never finding a willing peer late. A liar could then stay willing for ever, and keep a dead voter seated.
