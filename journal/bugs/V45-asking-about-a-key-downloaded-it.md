# V45: asking about a key downloaded it

**Fixed.** A 304, `EXISTS`, `TYPE`, `TTL`, `WATCH` and `DEL` each fetched the whole value. They now cost the peers 1 to 6 kB.

**Fix.** A conditional `GET` and a `HEAD` first read the version alone. A Redis draft reads no contents if none of its commands needs any.

**Tests.** `TestAnAnswerWithNoContentsFetchesNone` and `TestACommandThatNeedsNoContentsFetchesNone`.

**Cost.** One more round trip for a conditional `GET` that does need the contents, for the `HEAD` of a value, and for the `WATCH` of an absent key, since one get cannot ask for a mark and no value. A 304 has no author, and a list's `HEAD` no length.

**Still fetched.** A value's `HEAD`, for its length and author; the keys of a script, or of a draft in which any command needs contents; and those of a draft that has lost to another write.
