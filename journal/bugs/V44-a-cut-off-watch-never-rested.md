# V44: a watch behind a dead line never rested

**Fixed.** With its line dropping everything, one watch sent 8 or 9 packets in every second, or 490 to 680 MB a day. The promise is under 10.

**Cause.** A watch always has a read open, and no layer's wait grows past a few seconds: not the courier's, the link's or a dial's.

**Fix.** None of those waits changed. Once a watch's whole read has gone by with no message from anyone, all of the client's watches and leases stop. It then sends one small question to one peer, at gaps that grow to 14 s, and any message wakes them.
On real processes behind a dead tunnel it sent 21 packets in 48 s, or 4 MB a day, and had news 6 s after the line's return.

**Tests.** `TestAWatchBehindADeadLineRestsAndHasNewsSoonAfterItReturns`.

**Cost.** After a long outage of its line or of a whole small ring, news comes up to 14 s later, and 14 s more for each dead peer that it knocks at. The link still repeats each question for 7 s, so the radio was awake in 18 seconds of 48. A watch with a long timeout rests only after that.
