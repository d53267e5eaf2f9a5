/* A quota that a change of council overtook: internal/roster/quotas.go.

   Four voters. The last lies or is absent, and each of the others has the old quota or the new. One with the old may take
   the new at any time, or never. Voter 0 asks the rest which they have. A word lasts as long as a former quota does. */

#define HONEST 3
#define OLD 1
#define NEW 2
#ifdef F_WORDS
#define ENOUGH 1
#else
#define ENOUGH 2
#endif
/* lately is a voter's former quota, and said is what voter 0 last heard from it, or 0. */
byte has[HONEST], lately[HONEST], said[HONEST + 1];

#define goesBy(v, q) (has[v] == q || lately[v] == q)
#ifdef ONLY_ITS_OWN
#define signs(q) goesBy(0, q)
#else
#define signs(q) (goesBy(0, q) || (said[1] == q) + (said[2] == q) + (said[3] == q) >= ENOUGH)
#endif

init {
	byte v, q;
	for (v : 0 .. HONEST - 1) { select (q : OLD .. NEW); has[v] = q }
end:	do
	:: atomic {
		select (v : 0 .. HONEST - 1);
		select (q : OLD .. NEW);
		if
		:: said[HONEST] = q
		:: said[v] = has[v]
		:: said[v] = 0
		:: has[v] == OLD && (has[0] == NEW || has[1] == NEW || has[2] == NEW) -> lately[v] = OLD; has[v] = NEW
		:: lately[v] != 0 -> lately[v] = 0;
#ifndef WORDS_LAST
			said[v] = 0
#endif
		fi;
		/* It signs for no quota that no honest voter goes by. */
		assert(!signs(q) || goesBy(0, q) || goesBy(1, q) || goesBy(2, q));
		/* Once it has heard them, it signs for the quota that most honest voters have. */
		assert(said[1] != has[1] || said[2] != has[2] || (has[0] == q) + (has[1] == q) + (has[2] == q) < 2 || signs(q))
	}
	od
}
