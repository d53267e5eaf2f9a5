# V45: asking about a key downloaded it

**Fixed.** A 304, `EXISTS`, `TYPE`, `TTL`, `WATCH` and `DEL` each fetched the whole value. They now cost the peers 1 to 6 kB.

**Fix.** A conditional `GET` and a `HEAD` first read the version alone. A Redis draft reads no contents if none of its commands needs any.

**Tests.** `TestAnAnswerWithNoContentsFetchesNone` and `TestACommandThatNeedsNoContentsFetchesNone`.

**Cost.** One more round trip for a conditional `GET` that does need the contents, for the `HEAD` of a value, and for the `WATCH` of an absent key, since one get cannot ask for a mark and no value. A 304 has no author, and a list's `HEAD` no length.

**Still fetched.** A value's `HEAD`, for its length and author; the keys of a script, or of a draft in which any command needs contents; and those of a draft that has lost to another write.

**The report's script passed only 2 runs of 4,** with up to 330 kB for a `DEL`. It counts all that the peers send, and its own download of 5 MB makes the arc busy. About a second later the peers time their uplinks, with bursts of 36 kB.
The same bursts came with no command at all, and none came for commands with no download before them. With 3 s of rest after each download it passed 4 runs of 4, at the same limit.
