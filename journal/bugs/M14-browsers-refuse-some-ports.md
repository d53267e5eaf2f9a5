# M14: browsers refuse some ports, so such a peer was no door

**Fixed.** A page's WebSocket failed at once for peers on 6000, 6667 and 10080, and `status` gave no warning. It now says so for each port that the Fetch standard blocks. The list was checked against Node's copy of it.

**Test.** `TestStatusSaysIfBrowsersRefuseThePort`.
