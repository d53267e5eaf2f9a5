# R983: a voter that boasts of its uplink can keep a busy arc

**Open.** When a busy arc's coordinator looks for a better uplink, one lying voter can take the role and keep it. Many of that arc's writes then fail until the load falls. Nothing saved is lost.

**Concerns** apps.

**Cause.** An heir is chosen on its own word, and only the coordinator asks for relief. Its commits stay under the limit for crawling.

One arc had a burst for 2 s, and then 40 writes of 1.5 kB a second for a minute. Its honest heirs had 60 Mbit/s, or 40 in the row for 5. Each figure is one simulated run.

| The liar's uplink, Mbit/s | Its reign at f3b3159; writes that failed | With helpers and ample heirs |
|---|---|---|
| 3 | 10 s; 22% | 5 s; 11% |
| 4 | 10 s; 18% | 10 s; 20% |
| 5 | 15 s; 22% | 30 s; 44% |
| 6 | the whole minute; 55% | the whole minute; 67% |
| 8 | the whole minute; 36% | the whole minute; 49% |

So the hole is old, and is now somewhat wider. A jammed coordinator also prefers a far voter that boasts to a near one that is merely willing.
A fix needs voters to ask for relief themselves when clients are turned away. That is a change to agreement, and belongs with the work on overload.

**Tests.** `TestAVoterThatBoastsOfItsUplinkCannotKeepABusyArc`, marked.
