# R970: lost packets put all of an arc's helpers to rest

**Fixed.** An arc that needed [helpers](../busy-arcs.md) failed half of its writes for minutes after f voters had been down for 24 s. Nothing saved was lost.

**Concerns** apps.

**How it showed.** ringstress's `helpers` has 13 real voters on 10 Mbit/s with 1% loss. All writes were saved while four helpers were dead, and about half once they were back.

**Cause.** A helper gets a strike when the arc waits for one of its voters, and rests four times as long each time. With f voters down the arc waits for every ballot, so each lost packet was a strike, and strikes never lapsed.
A trace showed seven of the eight live helpers with three strikes after 24 s. Half a minute later most were resting for two minutes, and the coordinator sent everything itself.

**Fix.** Once more than f voters have strikes, and no voter without one could help, each loses one. Liars still rest longer than the others, and a lone helper that fails is still tried ever more rarely.

| Build | Heavy writes saved |
|---|--:|
| no helpers (e4af64e) | 490 of 1,082 |
| before the fix, two runs | 807 of 1,152; 897 of 1,169 |
| its first draft, which did not ask for more than f | 1,081 of 1,081 |

[The check's journal](../promises-check.md#results-after-f3b3159) has the run of the fix itself.

**Limit.** Writes are slower while voters that return catch up. In a simulation with 19 voters, of which six had been down for 24 s, the median was 1.2 s from the fourth second to the eighth, with or without the fix, and all were saved.
After ten seconds it was 0.3 to 0.8 s before the fix and 0.3 to 0.6 s with it, on four seeds. That cannot tell them apart, so it did not become a test.

**Tests.** `helpers`. The unit test went with the helpers, which [carriers](../carriers.md) replaced.
