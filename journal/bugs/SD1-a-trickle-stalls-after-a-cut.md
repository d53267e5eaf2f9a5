# SD1: a copy that trickled stood still for a minute after a short cut

**Fixed.** A holder that trickles gets one fetch at a time, and a minute to answer it. A cut of 12 s lost them all, and the receiver waited out the minute, though a seat had come to need its copy.

**How it showed.** `audit-budgets`, narrow, broke `settles` at eb039704: the copy missed the arc's last change of voters.

**Fix.** When such a holder answers after a missed renewal, its fetch is repeated. That copy now ends 4 s after the healing, not 21.

**Tests.** `TestACopyThatTricklesGoesOnOnceACutHeals`.
