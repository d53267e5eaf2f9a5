# BT2: a stalled coordinator of a wide arc found no heir

**Fixed.** Among 2,560 real peers, coordinators whose hosts stalled for half of the time asked for relief, and kept the role until their voters deposed them. Their arcs were slow until then.

**Cause.** A busy coordinator asked for a punctual heir whose uplink carries four times its load. A wide arc's coordinator sends over 2 MB a second, so hardly any line could say yes.

**Fix.** It asks for that, or else for about the uplink that it has itself, and for at least half of its load.

**Test.** `TestAStalledCoordinatorPassesItsRoleToAnEqualLine`.

**Cost.** An arc whose own load makes every machine late can move once to each equal line, before those all count as rested. It was not measured on real hosts.
