# R254: an outsize arc made its holders shed their other arcs

**How it showed.** The searching liar had a holder shed an honest arc that lay beyond a captured one's junk, at seed 1618 of `captured`. In an honest ring, peers that were half empty shrank their reach to 0.03,
and the arcs beside the large one changed cohort.

**Cause.** Since [R12's fix](R12-junk-fills-holders.md), an arc near the end of its room counted as a full budget. Reach is one distance, so to shed a near arc a peer shed all beyond it.

**Fix.** A peer that is under 80% full declines that arc alone. Its contact cannot show that, so every 15 s it tells the voters to ask, with a message that the last release understands.

**Tests.** `TestACapturedArcCannotMakeAHolderShedAnother`, `TestAnArcThatNearsItsRoomMovesAloneAndIsNeverFull`, and the `captured` game, whose judge excuses no shedding.

**Cost.** Those hints, until the peer is relieved. Voters of the last release then ask it every second.

**What failed.** Doing so at any fullness broke `TestDataThatOutgrowsBudgetsMovesOnceAndIsNeverRefused`: with arcs of about one size, a peer shed the largest and not the farthest.
So junk can still make a peer shed if its other arcs are large too, which is part of [R153](R153-junk-takes-free-room.md).
