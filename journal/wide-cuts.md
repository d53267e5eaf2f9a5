# Accounts frozen by a wide cut

## The problem

A 30% cut of 300 peers answered every request whose keys had a super-majority. The same cut of 40,000 answered 93.7%, and the target is 95%.
Of the 1,349 failures, 1,338 were reads, nearly all in arcs that had 16 to 19 voters on the client's side. The keys that failed most were all accounts.

Each of the nine that I traced began with one transfer to a dead arc, which left an intent on the living account. The client then distrusted that arc, as it
should. But a third of the arcs were dead, and it learned of each by freezing another account. With 32 arcs, reads find
them all in seconds. With 4,096, failures rose from 104 in the second minute to about 150 in each later one.

## Options

- Probe before every transfer. That adds a round to all of them, for the sake of rare cuts.
- Probe once any arc has been silent for 1.5 s. Every failover in a storm would set that off.
- Probe once any request has timed out, and only arcs that have not answered since. A failover is shorter than a timeout.

I took the last. Doubt lasts 5 minutes, and is renewed at most every 10 s, so an overloaded ring gets few probes. Transfers sent before a
client's first timeout still freeze their accounts until the cut heals.

With the same traffic on 4,000 peers, 97.4% are now answered. That ring has 256 arcs, and I did not run it before the change. At 40,000 (74e9740), 98.5% are.
