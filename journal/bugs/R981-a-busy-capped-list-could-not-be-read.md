# R981: a busy capped list of several pages could not be read whole

**Fixed.** A cap no longer changes a list's mark, unless it has passed the reader's cursor. A watch drops what the cap dropped and fetches only the new items, and `LRANGE key 0 -1` reads from the start.

**Concerns** apps.

**Cause.** Each capped append counted as an edit, and a reader of several pages starts over after an edit. With a chat capped at 6,000 items and steady writers,
`get`, `LRANGE` and `export --live` failed every time, and a watch showed nothing.

A reader still starts over if more than a page is dropped between two of its requests, or if the list is trimmed by id.

**Tests.** `TestACappedListIsReadWholeUnlessItsCapOvertakesTheReader`, `TestAWatchShowsOnlyStatesThatItsListHadAndKeepsUpWithACap` and `TestABusyCappedListOfTwoPagesIsReadWhole`.
