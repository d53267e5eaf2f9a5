# TB1: an entry whose three partners all lied never had a table

**Fixed.** With a fifth of the peers hiding posts, 27 of 1,536 honest entries on twelve seeds could name no holder of most arcs. Their clients had to use another entry, or search. No release had it.

**Cause.** A partner was replaced only if it fell silent or forged a post. The test asked a quarter of the entries, on one seed.

**Fix.** An entry draws a new partner three times in its first half minute, and every five minutes after. None of the 1,536 then lacked an arc.

**Test.** `TestAnEntryWhosePartnersAllHidePostsFindsOthers`.
