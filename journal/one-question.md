# One question for finding peers

## Four protocols

The overlay had a pair of messages, a driver and its own timers for each of four needs: comparing neighbours, finding a finger, exploring a far arc, and
naming landmarks. Each had been added for a failing seed, and each had its own idea of when a liar had been got round. They all asked for the live peers nearest some
point, so they are now one message and one answerer. Three share one driver too. Landmarks keep a small one of their own, since they never enter the table.

A client's lookup stays apart. It asks who *holds* a position, its answer is a proof, and it is served to apps. Its next hops come from the same table.

With 1,000 peers of which 5% lie (`BenchmarkRing`, one seed), it costs the same:

| | Four protocols | One |
|---|---|---|
| Idle messages and bytes a second | 5.88 and 1,071 | 5.89 and 1,071 |
| Messages a second in a storm | 8.59 | 8.54 |
| Lookups within 3 hops, when misled | 99.88% | 99.86% |
| Slowest of 20 joins | 5.0 s | 6.8 s |

Joins are slower because of the next change.

## One peer's word

A signed contact proves who signed it and not when. A peer that cannot be dialled used to be taken as alive on anyone's word, so twenty old contacts became twenty
neighbours that then died together, which is how a cut looks. Now a contact only starts a check, by three public peers near its owner.

The first version checked once, and joins missed their 10 s on half of the seeds: a guard announces a newcomer before the newcomer has reached the peers that would be asked about it.
Believing two tellers would have been quicker, and two liars are cheap. So the check is repeated, as it already was for a peer that is said to be back.

A hinted address used to replace the last and restart the check, so two addresses in turn kept a dead voter from ever being found down. Hints are now a short list, one for each teller.

## Wrong guesses

The tests' liars used to answer with nothing. Merging the messages made it natural for them to name each other, as they already did for landmarks, and that hid newcomers on 4 seeds of 8.
A newcomer whose honest joining address had only just started itself learned of nobody but liars, and never asked there again. The old code had the same hole, untested. A joining address is now asked until the neighbourhood is full.
That must be over the link that is open: with a handshake for each knock, a small ring on 1 Mbit/s uplinks stalled. Only putting its peer in the table was too slow on 3 seeds of 8.

Greeting a new entry only once it had a tie looked free. But a peer that answered a question first counted as up, was never greeted, and so never got the newcomer's contact:
an invitation came after 13 s and not 3. That first passed for the luck of a timer; starting the newcomer at eight different times showed otherwise.

When a 30% cut of 320 peers heals, juries send 38,000 messages in 10 s. Asking one juror about a neighbour that had been seen before made that 28,000, of about 120,000 that the overlay sends. It was
not kept, since it is a special case that lets two liars decide.
