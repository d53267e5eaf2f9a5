# Doors without a Retry

**Problem.** [LK3's fix](bugs/LK3-the-door-amplified.md) made every caller of a door answer a QUIC Retry. Pages on mobile links set the slowest 1% of all writes,
and a page's first write opens two doors in a row. The simulator charged two round trips for a door, so it hid the cost.

| Option | Chromium's round trips to the door's first answer | A forged packet draws |
|---|---|---|
| A Retry for all | 3.05 | under a tenth of its bytes |
| A Retry only when crowded, as before LK3 | 2.05 | three times its bytes |
| **That, and a credit of bytes for each unproved address** | 2.03 to 2.10 | less than its bytes |

`go run ./experiments/firstbytes` gave the figures: real Chromium behind a delay of 400 ms, five doors for each of four sizes of URL, from 100 to 6,000 bytes.
So the simulator's two round trips are again what Chromium pays at a door that is not crowded.

**Choice.** A door's first flight fits one packet of 1,232 bytes, and its HTTP settings follow in a small one. Chromium's greeting takes two packets, which pays for both.
What an address has not paid for waits until it sends more, or ends its handshake.

LK3's record rejected this, since forged packets can fill the table of credits. They can, but a caller that finds it full gets a Retry, as all did before.
The table has 32 accounts, and one that is never proved lasts a second or more. So forgers get at most 32 handshakes a second of a door's CPU.
No caller is spared once half of the places are taken, so a forged one never takes another's.

**Costs.** About seven forged greetings a second bring the Retry back for all pages at that door. A greeting of under 1,233 bytes still gets one.
If the door's first flight is lost, its second copy waits for the page's own resend. Firefox and Safari were not measured.
