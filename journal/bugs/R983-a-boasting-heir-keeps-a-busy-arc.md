# R983: a voter that boasts of its uplink can keep a busy arc

**Fixed.** When a busy arc's coordinator looked for a better uplink, one lying voter could take the role and keep it. On 6 Mbit/s it kept it for a whole minute of 40 writes a second, and 67% of those failed.

**Concerns** apps.

**Cause.** An heir is chosen on its own word, and only the coordinator asked for relief. Its commits stayed under the limit for crawling, which takes 8 Mbit/s for granted.

**Fix.** Once commits have been slow for longer than an honest coordinator takes to find an heir, a voter allows only four times what its own uplink would need. Over f must agree, so a cohort with few fast voters still cannot tell.

The liar could still get the role back at once from a successor that had not complained itself, as it did on 4 seeds of 12. So for 5 minutes no coordinator seeks relief from a voter that complaints deposed.

A liar that keeps its blocks brisk, and refuses the rest as overload, is not caught. It must still serve each app 32 KiB in two timeouts, or all that voters relay.

**With [carriers](../carriers.md) such a liar keeps the role,** since its blocks no longer crawl. No write failed in a sample, and the median took 400 ms on 6 Mbit/s and about 520 on 3 and 2. So the test now bounds the wait, and no longer asks that the role moves.

**Tests.** `TestAVoterThatBoastsOfItsUplinkCostsABusyArcLittle`.
