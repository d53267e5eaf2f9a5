# J23: a crowd of first contacts stopped arcs on slow lines

**Fixed.** If a hundred new clients arrived at once at peers whose uplinks have 2 Mbit/s, other apps' writes timed out for some seconds, on about half of all rings.

**Cause.** A client asked again, and asked other peers, while its answers waited on the full uplinks. In 5 s four peers sent 1,525 answers to lookups, of 1 MB, and 1,173 redirects. Those went before proposals.

**Fix.** See [the feedback](../overload-feedback.md). A redirect names one voter, a lookup's answer yields to proposals, and a client whose voters answer looks nothing up. No write failed on 48 seeds.

**Test.** `TestACrowdOfFirstContactsStopsNoArc`.
