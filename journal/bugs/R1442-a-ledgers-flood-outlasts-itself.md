# R1442: a flood of transfers is felt after it has ended

**Open.** After a flood of transfers on one account, other apps' writes can stay slow for over 10 s.

**In full.** After a flood of transfers on one account, other apps' writes may still be slower 10 s later. On lines below the [minimum](R233-one-megabit.md), the flood can also depose coordinators, and calls then time out where they should be refused early. Nothing saved is lost.

**Concerns** apps.

**Shows.** Two arcs share seven voters. Transfers are offered for 15 s, at three times that rate for 10 s, and then hardly at all. Each row is four seeds, 4600 to 4603.

| Uplinks, Mbit/s | First rate, a second | Seeds on which the other app's median was over 1.25 times its usual 10 s afterwards | The worst |
|---|---|---|---|
| 3 | 180 | 0 | |
| 3 | 300 | 1 | 2.9 times |
| 5 | 300 | 0 | |
| 5 | 500 | 1 | 1.4 |
| 10 | 1,000 | 1 | 1.3 |

In all of those at least 97% of the failed calls were refused early, and the other app lost no write during the flood.
Seed 1 collapses on 3 Mbit/s at 300: 13 transfers a second are saved in the flood, 20% of the rest are refused early, and 23 of 53 calls fail afterwards. The cause has not been traced.

Those runs were before [overload's loops](../overload-feedback.md) were broken. The other app is still slow afterwards on some seeds, and the test now checks only that time.

With [headway](../headway.md), five seeds of six still fail on 2 Mbit/s, and three of those save under 10 transfers a second in the flood. There, shards fill the three uplinks that both arcs share, and seconds in which clients send almost nothing alternate with seconds in which their calls time out.

**Test.** `TestALedgersFloodOnSlowLinesEndsWithItsCause`, marked. It tries 2 Mbit/s first, since any change of timing can let all its seeds pass on 3. Since the [signer's word](../signers-word.md) made a transfer cheaper, all 24 runs pass at 300 a second, so it offers 450, where seeds 1, 4604 and 4605 fail.
