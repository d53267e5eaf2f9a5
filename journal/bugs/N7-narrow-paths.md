# N7: a path that drops full packets was never given up (also P2)

**Showed.** Small packets kept a session well, so blocks and large answers never came, or came after 7 s.

**Cause.** Each message was tried for 7 s, nothing was remembered, and it then went to an address that was empty or false.

**Fix.** `link/narrow.go`: when large packets are lost twice running, a small probe follows each loss. After four rounds in which only the probe arrives, large messages take TCP to the newest address, until a full probe gets through. A new flag tells the other end, so that a phone or client connects. A cut loses the probes too, so it counts as one round at most. A full queue drops large packets first too, so rounds do not count for 3 s after one has arrived. At first all messages took TCP for 10 minutes, so a ring stayed off UDP long after its paths had healed.

**Tests.** `TestTCPCarriesWhatAPathOfSmallPacketsCannot`, `TestATrueAddressIsUsedOnceAFalseOneLosesMessages`, `TestUDPIsTakenAgainOnceThePathHasWidened`, `TestAClientTakesTCPOnceLargeAnswersAreLost`, `TestAPathThatLosesOnlyFullPacketsCarriesPeersMessages`.

**Cost.** About a second to find out. A client loses one reply, every 10 minutes. Older phones and clients ignore the flag, and stay as they were.
