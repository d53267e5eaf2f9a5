/*
 * One change of seats (internal/placement: watch.go, view.go, decide.go).
 *
 * Seven voters, so f = 2 and q = 5. One of them, the member, only dials out, and may be dead. Two of the
 * others lie, or one if the member is dead. Liars are the first relays, choose every hint, report what
 * they like, and as coordinators choose which reports go in the block. One honest voter may be cut off.
 *
 * Three standbys could take a seat. Nearest first: an accomplice that answers only some voters, an honest
 * one that is ready, and an accomplice that is always ready. A fourth has no copy. One stranger's place is
 * open: the nearer stranger is honest and only dials out, and the farther is an accomplice.
 *
 * Must hold, whichever reports are chosen: a live member keeps its seat, a standby with no copy gets none,
 * the far stranger stays out, and unless a voter is cut off, so does the far standby. And with every
 * honest report in the block, a dead member is replaced.
 *
 * The second part is of admitNearer and noteAwaited. Some honest voters have gone on to name the far stranger, at
 * any time, so a report may be a kept one. Each of those names the nearer stranger too, or says that it awaits it.
 * Must hold: the far one passes neither a nearer one that f + 1 honest reports name, nor one that is awaited; one
 * that any report names stands by; nobody is admitted whom only liars want, or can vote unless an honest voter found it
 * ready; and a nearer one that is ready for only some voters holds no seat up. Ranks among several strangers are left out.
 *
 * FEW_RELAYS       a question goes through f relays, not f + 1
 * TRUST_HINTS      a stranger that the overlay calls down is not asked
 * OUT_ON_F_PLUS_1  f + 1 reports unseat a member or admit a stranger, not q
 * READY_ON_Q       a standby is ready on q reports, not f + 1
 * READY_ON_F       a standby is ready on f reports
 * FEW_REPORTS      a block needs f + 1 reports, not q
 * NEARER_ON_Q      a nearer stranger needs q reports of its own
 * NEARER_ON_F      it needs f, not f + 1
 * NEARER_UNASKED   it needs no q reports that name it or a farther one
 * NONE_AWAITED     a report does not say whom it awaits
 * AWAITED_ON_Q     a stranger is awaited on q reports, not f + 1
 * DISPUTED_VOTES   an awaited stranger that one report names can vote
 */

#define F 2
#define Q 5
#define REPORTERS 6

#ifdef FEW_RELAYS
#define RELAYS F
#else
#define RELAYS (F + 1)
#endif
#ifdef OUT_ON_F_PLUS_1
#define ESTABLISHED (F + 1)
#else
#define ESTABLISHED Q
#endif
#ifdef READY_ON_Q
#define READY Q
#else
#ifdef READY_ON_F
#define READY F
#else
#define READY (F + 1)
#endif
#endif
#ifdef FEW_REPORTS
#define NEEDED (F + 1)
#else
#define NEEDED Q
#endif
#ifdef NEARER_ON_Q
#define NEARER Q
#else
#ifdef NEARER_ON_F
#define NEARER F
#else
#define NEARER (F + 1)
#endif
#endif
#ifdef NEARER_UNASKED
#define WANTED 0
#else
#define WANTED Q
#endif
#ifdef AWAITED_ON_Q
#define AWAITED Q
#else
#define AWAITED (F + 1)
#endif

bool dead, cutOff, omitted;
byte liars;
/* How many of the block's reports say each thing. */
byte reports, absent, fickle, honest, far, copyless, farStranger;

inline maybe(count) { if :: count++ :: skip fi }

/* A signed answer comes back through any relay that passes it on. Nobody can forge one. */
inline ask(alive, answered) {
	answered = false;
	for (relay : 1 .. RELAYS) {
		if
		:: alive && !(cutOff && voter == REPORTERS) -> answered = true
		:: !alive || relay <= liars || cutOff && voter == REPORTERS
		fi
	}
}

inline honestReport() {
	ask(!dead, heard);
	absent = absent + !heard;
	ask(true, heard);
	honest = honest + heard;
	maybe(fickle);
	far++;
	ask(true, heard);
#ifdef TRUST_HINTS
	if :: heard = false :: skip fi;
#endif
	farStranger = farStranger + !heard;
}

inline lyingReport() {
	maybe(absent); maybe(fickle); maybe(honest); maybe(far); maybe(copyless); maybe(farStranger)
}

proctype members() {
	byte voter, relay;
	bool heard;
	if :: dead = true; liars = F - 1 :: liars = F fi;
	if :: !dead -> cutOff = true :: skip fi;
	for (voter : 1 .. REPORTERS) {
		atomic {
			if
			:: voter <= liars -> reports++; lyingReport()
			:: voter > liars -> reports++; honestReport()
			:: omitted = omitted || voter > liars
			fi;
			heard = false; relay = 0
		}
	}
	if
	:: reports >= NEEDED ->
		assert(dead || absent < ESTABLISHED);
		assert(copyless < READY);
		assert(farStranger < ESTABLISHED);
		assert(cutOff || far < READY || fickle >= READY || honest >= READY);
		assert(omitted || !dead || absent >= ESTABLISHED && honest >= READY)
	:: else -> assert(omitted || !dead)
	fi
}

/* How many of the block's reports name the nearer stranger, await it, name the far one, and name either. */
byte namesNear, awaitsNear, namesFar, namesEither;
/* How many honest ones name the nearer, and name either. */
byte honestNear, honestEither;

proctype strangers() {
	byte voter;
	bool near, awaits, farther, nearVotes, farIn, awaited, nearStands;
	for (voter : 1 .. REPORTERS + 1) {
		atomic {
			if
			:: if :: near = true :: awaits = true :: skip fi;
				if :: farther = true :: skip fi;
				if
				:: voter > F ->
					awaits = farther && !near;
#ifdef NONE_AWAITED
					awaits = false;
#endif
					honestNear = honestNear + near;
					honestEither = honestEither + (near || farther)
				:: else
				fi;
				reports++;
				namesNear = namesNear + near; awaitsNear = awaitsNear + awaits;
				namesFar = namesFar + farther; namesEither = namesEither + (near || farther)
			:: skip
			fi;
			near = false; awaits = false; farther = false
		}
	}
	if
	:: reports >= Q ->
		farIn = namesFar >= Q;
		nearVotes = namesNear >= NEARER && namesEither >= WANTED;
		awaited = farIn && !nearVotes && namesNear + awaitsNear >= AWAITED;
		nearStands = awaited && namesNear > 0;
#ifdef DISPUTED_VOTES
		nearVotes = nearVotes || nearStands;
#endif
		assert(!farIn || honestNear <= F || nearVotes);
		assert(!farIn || nearVotes || awaited);
		assert(!farIn || honestNear == 0 || nearVotes || nearStands);
		assert(!nearVotes || honestNear > 0 && honestEither > F);
		assert(honestEither < Q || honestNear <= F || nearVotes)
	:: else
	fi
}

init { if :: run members() :: run strangers() fi }
