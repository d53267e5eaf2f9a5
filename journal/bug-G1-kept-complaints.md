# A liar kept complaints, and took the role back from every successor

**Showed.** 0 of 20 writes in 10 minutes, with the role taken back 97 times.

**Cause.** A complaint is good until the term that it asks for, and a shunned coordinator could earn new ones with a pass to itself.

**Fix.** A coordinator that loses the role with a pass's complaints unspent has failed twice. No pass between two such coordinators is followed, nor from one to itself, however many are shunned.

**Test.** `TestKeptComplaintsDoNotGiveALiarTheRoleForEver`: every write is saved, and the liar returns once.

**Cost.** An honest coordinator that has failed twice, and restarts, is deposed and cannot renew its term.

**Left.** Such a liar costs two failovers, not one. A complaint that ends only its own term needs terms that name their coordinator, which changes every certificate.
Asking for a term a whole round of turns later would void kept complaints too, but only for voters that all saw the pass. Neither was built.
