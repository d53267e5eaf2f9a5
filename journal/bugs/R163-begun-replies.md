# R163: replies that had begun to leave kept uplinks full for over a minute

**How it showed.** 80 simulated clients asked four voters on 10 Mbit/s for a value of 1 MB for 20 s. All four uplinks were then full for 70 s or more, with replies that nobody waited for.

**Cause.** [L11](L11-dead-replies.md) dropped only replies that had not begun. Each client had one that had, often on UDP and TCP both, and they shared the uplink equally, so none ended soon.

**Fix.** A voter says `Coming` before a large receipt, as it did before a large answer. A client that no longer waits for it says `Unwanted`, and again 3 s later. On UDP the reply is taken back. On TCP the connection is closed if that reply is the one being written.

**Tests.** `TestAnswersThatNobodyWaitsForAreTakenBack`, where 147 MB became under 1, and `TestAConnectionIsClosedOnlyForTheUnwantedAnswerThatItIsCarrying`.

**Cost.** A new kind of message, and two small ones for each reply of over 64 KiB. A closed connection loses the replies behind the dead one. Clients of earlier releases say nothing, and are served as before.

**What failed.** Taking back only answers, and only on UDP, changed nothing: slow gets had become transactions, whose fourth try takes TCP.

**Left.** Many small answers that make one large reply are not announced, and so are sent whole.
