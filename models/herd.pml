/* Equal reads that share one answer: internal/reads/herd.go, and standsFor in internal/courier/proof.go.

   Two readers read a counter twice each, while writes raise it. The gatherer may lie. It can make a nonce from any set of
   queries that have been asked, but from no others, since their own nonces are random. Voters sign the counter's value as it is
   then, or another key's. The gatherer keeps every signed answer, and shows any to any reader. */

#define QUERIES 4
#define ANSWERS 2

byte value, asked, answers;
/* least is the counter's value when each query was asked. */
byte least[QUERIES];
/* An answer's leaves are the queries in the tree whose root it was signed under. */
byte leaves[ANSWERS], says[ANSWERS];
bool otherKey[ANSWERS];

#define has(set, q) ((set >> q) & 1)

#ifdef ANY_ROOT
#define covers(a, q) true
#else
#ifdef ANOTHERS_LEAF
#define covers(a, q) (has(leaves[a], q) || has(leaves[a], (q ^ 1)))
#else
#define covers(a, q) has(leaves[a], q)
#endif
#endif

#ifdef ANY_QUERY
#define same(a) true
#else
#define same(a) (!otherKey[a])
#endif

init {
	byte q, a, set;
end:	do
	:: atomic {
		select (q : 0 .. QUERIES - 1);
		select (a : 0 .. ANSWERS - 1);
		select (set : 1 .. 15);
		if
		:: value < 2 -> value++
		:: !has(asked, q) -> asked = asked | (1 << q); least[q] = value
#ifdef GUESSED_NONCES
		:: answers < ANSWERS ->
#else
		:: answers < ANSWERS && (set & ~asked) == 0 ->
#endif
			leaves[answers] = set;
			if
			:: says[answers] = value
			:: otherKey[answers] = true
			fi;
			answers++
		:: has(asked, q) && a < answers && covers(a, q) && same(a) -> assert(!otherKey[a] && says[a] >= least[q])
		:: skip
		fi;
		q = 0; a = 0; set = 0
	}
	od
}
