# R141: a coordinator that left out only large writes kept its role

**Showed.** With small writes flowing, an app saved none of its writes of 20 kB, 100 kB or 1 MiB in 90 s.

**Cause.** A write of over 16 KiB was dropped at its deadline, since an honest coordinator may be unable to spread it in time. It was due only after that.

**Fix.** A voter goes on timing one that has run out if load does not explain it: the arc is not busy, or has saved none of that app's large writes for 20 s. It relays it again, so that an honest coordinator keeps it too, and shares it when half of its time has gone.

**Test.** `TestACensorOfLargeWritesLosesItsRole`. The app's next write is saved after 16 s (100 kB) or 29 s (1 MiB) in a quiet arc, and after 30 s (20 kB) or 49 s (1 MiB) in a busy one.

**Cost.** An arc that is too slow for an app's large writes carries a few of them after their deadlines, and a voter may send one to all the others.
