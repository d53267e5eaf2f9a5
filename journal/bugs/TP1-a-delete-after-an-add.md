# TP1: a queued delete erased what another device had added

**Concerns** saved data. **Fixed** before any release.

**Showed.** Offline, a local copy appended to a list and then deleted it. Another device appended meanwhile. Both queued writes applied, with no clash.

**Cause.** The delete checked the version that the copy's own append would give. An append checks nothing, so that version covered the other's item too. The author had seen this case, and let it pass as rare.

**Fix.** A write notes the versions that the copy showed of the keys that it changes unchecked. If a later write rests on one, the earlier first goes with those as checks. If that is refused it goes without them, and the later one clashes.

| Option | Why not |
|---|---|
| Never trust such a version | every delete after an own add would clash |
| Get the key before each unchecked op | a lost answer loses what it found, and each insert would wait for others' |

**What is left.** A delete that is queued while its add is on the way, or until the copy has fetched that, clashes though nobody else has written. That is safe.

**Test.** `TestADeleteAfterTheCopysOwnAddsClashesOnlyIfAnotherHasAddedToo`.
