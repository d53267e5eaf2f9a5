# S5: phones took the last public seats

**How it showed.** Six of seven public voters retired, or were off for 70 s, and standbys that only dial out took their seats. The seventh died, and the arc never served again.

**Cause.** Seats were kept only for public peers that were ready at that moment.

**Fix.** Under rules 5, while a successor is on its way, a public voter that is leaving or absent keeps its seat if a phone's taking it would leave f/2 public voters or fewer.

**Tests.** `simring/public_seats_test.go`.

**Cost.** Up to three absent voters stay seated, and up to four retiring ones wait, for the time of a copy. Arcs on rules 4 choose as before.
