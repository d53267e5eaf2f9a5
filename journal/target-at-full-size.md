# The target, on the way to 40,000 peers

## The questions, each written before its runs

1. 40,000 peers are 160 to each of 250 hosts. The [last ring that was packed so](target-with-carriers.md#what-fits-at-156-peers-a-host) failed for a minute after its cut, but lacked the quieter healing, and had twice the whole target's warm-up.
   Does the present build come up and take its preload in 40 s, and what fills its hosts as the cut heals?
   One machine has neither the tunnels' cost nor other tenants. 16 hosts will do: with fewer, one slow host would hold over a tenth of every cohort.
2. That run broke `serves` after the cut, on hosts that the healing filled. With fewer dials in a cut, quicker relief of a starved coordinator and cheaper first contacts, does the same ring keep every promise?
   The simulator's cores cannot show the tunnels or the hosts' scheduler, which is what starved the coordinator.
3. It did. What grows with the ring: the entries' table, lookups, the largest app's links, and the hot keys at the rate that a quarter load gives them among 40,000? Does `target-280s` keep every promise on 10,240 peers in 256 arcs?
   That needs 64 hosts, which are 50 to 65% busy at 160 peers each.
4. The storm was answered whole, but the hot account's arc broke `serves` after the cut. Its role had gone from a fibre line to a cable one on a false reading, which is now forbidden. Does the same ring keep every promise, on a new seed?
   The false readings could not be made on one machine, and 16 hosts do not have the hot keys' weight. No larger ring is tried before this one.
5. It did worse, on slower hosts, which the healing took to 84% busy. Is it full hosts that break `serves`, or the ring's size? If the former, the same build and load keep every promise on hosts that stay under 70%.
   That takes 96 hosts. 40,000 peers are tried only if this passes.
6. `serves` and `settles` held there. So: how does the main job run on 40,000 peers in 1,024 arcs? Does anything that 256 arcs did not show appear in the start, the storm or the cut?
   It needs 250 hosts, which must be packed as in runs 3 and 4, so we expect the healing to fill them. The whole of `target.json` would take over 500 core-hours and 469 are left, so it is `target-280s`.
