# Making the coordinator's role settle

## Grudges

The sweep found three runs in which the role moved long after the last fault, in one of them over 200 times. Each voter keeps
its own grudges, and complained as soon as a coordinator that it shunned had the role. After cuts those opinions differ, and
f + 1 complaints end a term, so two groups could depose each other's choice for as long as the grudges lasted. A small case
(seven voters, three coordinators, each shunned by three) changed term 21 times in a minute.

| Option | Verdict |
|---|---|
| A least time in office, doubling with each change | Argued only. It slows the changes, and puts them later, which is the wrong side of a 60 s bound |
| Agree on grudges, in blocks | Argued only. It needs new rules, and evidence for what has none |
| Grudges never depose | Argued only. Each epoch begins under its nearest voter, so a known censor would cost a failover in every epoch |
| Grudges depose only as an epoch's first term begins | Taken. Every other term was asked for by an honest voter. At most one pass back in the small case, and nothing for the next 10 minutes |

Two defences had leaned on the old rule without saying so. A coordinator that renewed its own term for ever was removed only by a
grudge: the check meant for it compared with a number of blocks that is never reached. And a gang that passes the role among
censors stalled writes for 3.4 s whenever its first member got the role back, against 1.3 s before. That member passes before anyone
else holds the entry, so nobody blamed it. Taking the role and passing it outward within 5 s now counts as a failure, and those
stalls are gone.

## Renewals

In 2 of 1,600 runs with cuts, one coordinator went through hundreds of terms and committed nothing. The voters shunned every other
that could coordinate, so their first complaint named its own next turn. A renewal gives an entry no more time, so they complained
again as each term began. Now a renewed term gets one patience before the next renewal is asked for.

That alone left a hole. Each renewal restarts the count of complaints after which shunned voters are asked, so a coordinator that
really had failed kept the role: in a test with two public voters, a write timed out. Voters with no other choice now ask the shunned at once.

## Load

At 2,000 real peers, 9 arcs disagreed on their coordinator during a burst of reads. We could not replay that, so we loaded one
simulated cohort of 19 for 40 s, with 5 writes a second, an 80 ms round trip and 1% loss. A busy CPU is modelled as random stalls that take
four fifths of the time. The figures are the range over three seeds; the later runs also had 10 ms of jitter, and clients that resend large reads less.

| Load | Changes of term, before | After | Writes saved of 200, before | After |
|---|---|---|---|---|
| Every peer stalls, up to 500 ms | 6 to 9 | 0 | 200 | 200 |
| Up to 1.5 s | 7 to 9 | 0 | 130 to 142 | 150 to 175 |
| Up to 3 s, and no writes | 5 to 6 | 2 to 5 | | |
| Only the coordinator stalls, up to 500 ms | 1 | 1 | 200 | 200 |
| 100 kB reads at 0.8 of a 10 Mbit/s uplink | 2 to 7 | 0 | 200 | 200 |
| At 1.6 of it | 7 to 9 | 0 | 40 to 61 | 200 |

For the CPU, a voter goes by how late its own timers ring, which needs no message and no word of the coordinator's.

For the uplink, we thought of excusing a coordinator for the answers that voters had signed, but it can invent reads. So it paces
large answers instead, by how long its read rounds take. A window that kept doubling whenever a round was prompt overshot, and
deposed coordinators again; it now doubles only until it first shrinks. Allowing 80 ms of queue left the uplink idle, and up to 8% of
reads timed out at 0.8 of it; with 150 ms none did. The window also took a busy CPU for a full uplink, and lost up to 30% of reads under
1.5 s stalls, until it was widened by the peer's own lateness.

It has two costs. At 1.6 of the uplink 92% of reads are answered, against 93 to 99% when the changes of term spread them over several
uplinks. On a 1 Gbit/s uplink a sudden 300 reads a second have a p99 of 0.7 s, against 0.55 s, while the window opens.

Stalls of up to 3 s still move the role. Ignoring the failure detector's verdict while the voter ran late did not help, and was taken out.

With load allowed for, patience doubles at every second failed term and not at each. Six censors in a row then stopped writes for 14 s, not 34 s.

## Three suspicions

All were real, and each has a test that fails without its fix.

| Suspicion | What happened | Now |
|---|---|---|
| Lost submits depose a coordinator | Voters relayed an entry once, and a client that sees older requests answered does not resend | Voters resend late entries |
| Liars stall a succession | f liars and a few honest voters said that they held the new epoch. The rest gave up the old one for a copy, for which too few would vouch, and the arc stopped | It takes 2f + 1 such claims |
| A liar with the halt order stalls a recovery | See [recovery.md](recovery.md#a-liar-with-the-order) | Stewards sign cues |
