/* A quota that a change of council overtook: internal/roster/quotas.go.

   Four voters. The last lies or is absent, and each of the others has the quota or lacks it. A voter that has it asks the
   rest which they go by, and one that lacks it takes it on the word of f + 1. A word lasts as long as a former quota does. */

#define HONEST 3
#ifdef F_WORDS
#define ENOUGH 1
#else
#define ENOUGH 2
#endif
bool has[HONEST], lacked[HONEST];
/* Bit j of heard[i] is voter j's word to i that it lacks the quota. */
byte heard[HONEST];

#define words(v) ((heard[v] & 1) + (heard[v] >> 1 & 1) + (heard[v] >> 2 & 1) + (heard[v] >> 3 & 1))
#ifdef ONLY_ITS_OWN
#define takesOld(v) lacked[v]
#else
#define takesOld(v) (lacked[v] || words(v) >= ENOUGH)
#endif
#define told(v) (!has[v] || (heard[v] & 7) == !has[0] + 2 * !has[1] + 4 * !has[2])

init {
	byte v, j;
	for (v : 0 .. HONEST - 1) {
		if
		:: has[v] = true
		:: lacked[v] = true
		fi
	}
end:	do
	:: atomic {
		select (v : 0 .. HONEST - 1);
		select (j : 0 .. HONEST);
		if
		:: j == HONEST || !has[j] -> heard[v] = heard[v] | 1 << j
		:: heard[v] = heard[v] & ~(1 << j)
		:: has[0] + has[1] + has[2] >= 1 -> has[v] = true /* with the liar's word, one honest voter's is enough */
		:: has[v] -> lacked[v] = false;
#ifndef WORDS_LAST
			for (j : 0 .. HONEST - 1) { heard[j] = heard[j] & ~(1 << v) }
#endif
		fi;
		/* Nobody signs for the old quota once no honest voter goes by it. */
		assert(!takesOld(v) || lacked[0] || lacked[1] || lacked[2]);
		/* If too few have the new one to vouch for it, the honest voters agree on the old. */
		assert(has[0] + has[1] + has[2] > 1 || !told(v) || takesOld(v))
	}
	od
}
