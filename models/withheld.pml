/*
 * Withheld values (internal/txn/withheld.go). Two edits check one key in the first of two arcs, and write a value in both.
 * A lying coordinator may put any step in a block, with the values or with their stubs: the hash is the same. Voters
 * take only what the rules allow. The key may be overdue, and so lapse as it is met.
 *
 * Must hold: no stub is stored as a value, or kept in an intent; and a withheld step does what the whole one would.
 *
 * ANY_VOTE        a withheld vote goes on when its checks hold
 * ANY_STEP        a resolution may withhold values too
 * WAITS           a withheld vote that needs its values is told to wait, which puts a request off for nothing
 * BEFORE_LAPSING  its checks are judged before an overdue key has lapsed
 * TAKES_BACK      a withheld vote may take a yes back, and frees only as much room as its stubs would take
 */

#define NONE 0
#define YES 1
#define NO 2
#define WAIT 3
#define VOTE(t, arc) votes[2 * (t) + (arc)]

/* The key's version, the version that each edit checks, and which edit has each arc's lock, plus 1. */
byte version = 1, checks[2], locked[2], votes[4];
bool overdue, stubStored, stubKept, roomKept;

#define HOLDS(t, arc, v) (arc == 1 || checks[t] == (v))
#define WHOLE(t, arc) (locked[arc] -> WAIT : (HOLDS(t, arc, (overdue -> 0 : version)) -> YES : NO))

#ifdef BEFORE_LAPSING
#define DOOMED(t, arc) (!HOLDS(t, arc, version))
#else
#define DOOMED(t, arc) (!overdue && !HOLDS(t, arc, version))
#endif

inline record(t, arc, verdict, withheld) {
	assert(verdict == WHOLE(t, arc));
	said = verdict;
	if
	:: said != WAIT && arc == 0 && overdue -> version = 0; overdue = false
	:: else
	fi;
	if
	:: said == YES -> VOTE(t, arc) = YES; locked[arc] = t + 1; stubKept = stubKept || withheld
	:: said == NO -> VOTE(t, arc) = NO
	:: else
	fi;
	said = NONE
}

inline vote(t, arc) {
	if
	:: record(t, arc, WHOLE(t, arc), false)
	:: locked[arc] -> record(t, arc, WAIT, true)
	:: !locked[arc] && DOOMED(t, arc) -> record(t, arc, NO, true)
#ifdef ANY_VOTE
	:: record(t, arc, WHOLE(t, arc), true)
#endif
#ifdef WAITS
	:: record(t, arc, WAIT, true)
#endif
	fi
}

inline resolve(t, arc) {
	if
	:: VOTE(t, 1 - arc) == YES ->
#ifdef ANY_STEP
		if :: stubStored = true :: skip fi;
#endif
		version = (arc == 0 -> 2 + t : version)
	:: else
	fi;
	locked[arc] = 0
}

/* A vote that carries its signer's retraction. */
inline takeBack(t, arc) {
#ifdef TAKES_BACK
	if :: roomKept = true :: skip fi;
#endif
	VOTE(t, arc) = NO;
	locked[arc] = 0
}

inline step(t, arc) {
	if
	:: VOTE(t, arc) == NONE -> vote(t, arc)
	:: locked[arc] == t + 1 && VOTE(t, 1 - arc) != NONE -> resolve(t, arc)
	:: locked[arc] == t + 1 && VOTE(t, 1 - arc) == NONE -> takeBack(t, arc)
	fi;
	assert(!stubStored && !stubKept && !roomKept)
}

active proctype world() {
	byte said;
	atomic {
		if :: checks[0] = 1 :: skip fi;
		if :: checks[1] = 1 :: checks[1] = 2 :: skip fi
	};
end:	do
	:: !locked[0] && version -> overdue = true
	:: atomic { step(0, 0) }
	:: atomic { step(0, 1) }
	:: atomic { step(1, 0) }
	:: atomic { step(1, 1) }
	od
}
