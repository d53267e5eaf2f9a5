# R913: a true bridge could spoil the proof that it shortened

**Fixed.** A bridge now takes the place of a link only if the link before names its cohort. Lineages name one at least every six hours.

**Concerns** apps.

**Cause.** A lineage skips to a cohort on the strength of those who signed that cohort's last certificate. A bridge from that cohort replaced the certificate, and only the bridge was checked.

| Who | Then |
|---|---|
| The holders of an upgraded ring whose anchor's voters have left, with no liar | gave a short proof that nobody accepts, so every first contact fell back to the whole lineage |
| A client that knew a lineage, and was sent only the last bridge | kept a path that does not verify, and its receipts carry that path |

The lab's made-up pasts had either a bridge at every handoff, or no voter left who could sign one.

**Tests.** `TestABridgeFromTheMiddleOfALineageLeavesAProof`, `TestATrueBridgeBreaksNobodysPath` and `TestNoMixOfLinksForgesACohortOrSpoilsAProof`.
