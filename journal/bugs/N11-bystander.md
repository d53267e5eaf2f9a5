# N11: a liar could aim a peer's traffic at any address

**Showed.** For 10.6 kB it had 26 MB sent to a bystander.

**Cause.** Hinted addresses got every packet until one came from the path's own, counted as proved, and were shown the challenge.

**Fix.** Any packet ends the trying. An address that was tried beside others must echo a challenge, which the others never see. It starts with four packets of credit: with none, a peer that had moved took 1.8 s to reach.

**Tests.** `TestAnAdvertisedAddressThatNeverAnswersGetsLittle`.

**Cost.** A round trip before a large message to a peer that has moved.
