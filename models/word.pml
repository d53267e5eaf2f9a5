/*
 * The signer's word (internal/txn/word.go, internal/commit/word.go). One request has three positions: one in the
 * first arc, and two in another, which may split at any time. It is sent as two attempts. To keep the
 * search small, only the first is read past, made firm or taken back by an honest signer.
 *
 * An attempt has a secret for each position, and one that takes it back. An honest signer shows a position's secret only
 * when it holds that yes. It never takes back an attempt that it has shown one for, or reported. A lying one shows any.
 * Anyone may send any step to any arc, as often as it likes or never, with any secrets and certified results so far:
 * that covers lying coordinators, handoffs and finishers. An arc's answer proves nothing but that it lives, so here
 * anyone may make a yes firm. Each arc's agreement is assumed, and commit.pml has the clocks and the forgetting.
 *
 * Must hold, with an honest signer, or for a request that may have no hash locks (a member's, a loan, a pin, a write to
 * rights or accounts): an attempt that is applied anywhere, shown to a read or reported gets no no, and is dropped nowhere.
 * With any signer: no position applies the request twice; no arc takes a deadline that is too far ahead unless
 * another has said yes; and an attempt that has a receipt gets no no, and is dropped nowhere.
 *
 * ANY_POSITION        one secret vouches for all positions outside the arc that reads it
 * ANY_ATTEMPT         a secret counts for the other attempt too
 * ANY_REQUEST         a member or a loan may have hash locks
 * VOUCH_ON_ANY_ANSWER a signer takes any vote for a yes, such as that an op does not suit its key
 * WORD_ACCEPTS        a word excuses a far deadline, as a certified yes does
 * PLAIN_YES_COUNTS    another arc's provisional yes commits an attempt
 * FIRM_TAKEN_BACK     a firm yes can be taken back
 * BACK_AFTER_WORD     a signer takes back an attempt whose word it has given
 * WORD_AFTER_BACK     a signer goes on with an attempt that it has taken back
 * ANYONE_TAKES_BACK   taking back needs no secret
 * PLAIN_RECEIPT       a receipt may have provisional yeses
 * READ_PAST_PROVISIONAL a read sees past an intent on the other arcs' final yeses, with no word
 */

#define ALL 7
#define HAS(set, part) (((set) & (part)) == (part))
/* Arcs are sets of positions. Those that there can be are 1, 6, 2 and 4. */
#define EXISTS(arc) (arc == 1 || (arc == 6) != split)

bool lies, needsCerts, split;
/* The positions for whose arcs the deadlines are too far ahead. */
byte behind;
/* For each attempt, sets of positions. An intent that is taken back leaves its position in both yes and no. */
byte yes[2], firm[2], no[2], intent[2], applied[2], dropped[2], shown[2], secrets[2];
bool retracted[2], reported[2];

#define TRUSTY (!lies || needsCerts)
#ifdef ANY_REQUEST
#define LOCKED true
#else
#define LOCKED (!needsCerts)
#endif

#ifdef ANY_ATTEMPT
#define GIVEN(t) (secrets[0] | secrets[1])
#else
#define GIVEN(t) secrets[t]
#endif
#ifdef ANY_POSITION
#define VOUCHED(t) (LOCKED && (lies || GIVEN(t)) -> ALL : 0)
#else
#define VOUCHED(t) (LOCKED -> (lies -> ALL : GIVEN(t)) : 0)
#endif

#ifdef PLAIN_YES_COUNTS
#define FINAL(t) yes[t]
#else
#define FINAL(t) (LOCKED -> firm[t] | applied[t] : yes[t])
#endif
#define COMMITS(t, arc) HAS(arc | FINAL(t) | VOUCHED(t), ALL)

#ifdef ANYONE_TAKES_BACK
#define RETRACTED(t) LOCKED
#else
#define RETRACTED(t) (LOCKED && (lies || retracted[t]))
#endif
#ifdef FIRM_TAKEN_BACK
#define SOFT(t, arc) true
#else
#define SOFT(t, arc) ((firm[t] & arc) == 0)
#endif

#define SHOWN_YES(t, arc) (yes[t] & ~arc)
#ifdef WORD_ACCEPTS
#define EARLY(t, arc) ((behind & arc) && !SHOWN_YES(t, arc) && !VOUCHED(t))
#else
#define EARLY(t, arc) ((behind & arc) && !SHOWN_YES(t, arc))
#endif
#define FREE(t, arc) (((intent[1 - t] | applied[1 - t]) & arc) == 0)

inline apply(t, arc) {
	assert(((applied[0] | applied[1]) & arc) == 0);
	applied[t] = applied[t] | arc
}

inline accept(t, arc) {
	assert((behind & arc) == 0 || SHOWN_YES(t, arc));
	yes[t] = yes[t] | arc
}

inline drop(t, arc) {
	intent[t] = intent[t] & ~arc;
	dropped[t] = dropped[t] | arc;
	no[t] = no[t] | arc
}

inline vote(t, arc) {
	if
	/* A failed check, a lock, the quota, the other attempt's memo or the deadline. */
	:: no[t] = no[t] | arc
	:: FREE(t, arc) -> accept(t, arc); intent[t] = intent[t] | arc
	:: FREE(t, arc) && COMMITS(t, arc) -> accept(t, arc); apply(t, arc)
	fi
}

#ifdef READ_PAST_PROVISIONAL
#define SEES_PAST(t) true
#else
#define SEES_PAST(t) (!LOCKED || VOUCHED(t))
#endif

inline settle(t, arc) {
	if
	:: t == 0 && COMMITS(t, arc) && SEES_PAST(t) -> shown[t] = shown[t] | arc
	:: COMMITS(t, arc) -> intent[t] = intent[t] & ~arc; apply(t, arc)
	:: no[t] -> drop(t, arc)
	:: RETRACTED(t) && SOFT(t, arc) -> drop(t, arc)
	:: t == 0 -> firm[t] = firm[t] | arc
	:: else
	fi
}

#ifdef VOUCH_ON_ANY_ANSWER
#define HELD(t) (yes[t] | no[t])
#else
#define HELD(t) yes[t]
#endif
#ifdef BACK_AFTER_WORD
#define UNDECIDED(t) (!reported[t])
#else
#define UNDECIDED(t) (!reported[t] && !secrets[t])
#endif
#ifdef WORD_AFTER_BACK
#define STANDS(t) true
#else
#define STANDS(t) (!retracted[t])
#endif

#ifdef PLAIN_RECEIPT
#define RECEIPT(t) (yes[t] == ALL)
#else
#define RECEIPT(t) ((LOCKED -> firm[t] | applied[t] : yes[t]) == ALL)
#endif

inline step(t, arc) {
	if
	:: EXISTS(arc) && ((yes[t] | no[t]) & arc) == 0 && !EARLY(t, arc) -> vote(t, arc)
	:: EXISTS(arc) && (intent[t] & arc) -> settle(t, arc)
	/* The signer's directory may be stale. */
	:: !lies && STANDS(t) && HAS(HELD(t) | arc, ALL) -> secrets[t] = secrets[t] | (ALL & ~arc)
	:: !lies && STANDS(t) && yes[t] == ALL -> reported[t] = true; secrets[t] = ALL
	:: !lies && FINAL(t) == ALL -> reported[t] = true
	:: !lies && t == 0 && UNDECIDED(t) -> retracted[t] = true
	fi;
	assert(!TRUSTY || !(applied[t] || shown[t] || reported[t]) || !no[t]);
	assert(!RECEIPT(t) || !no[t])
}

active proctype world() {
	atomic {
		if :: lies = true :: skip fi;
		if :: needsCerts = true :: skip fi;
		if :: behind = 6 :: behind = 1 :: skip fi
	};
end:	do
	:: split = true
	:: atomic { step(0, 1) }
	:: atomic { step(0, 6) }
	:: atomic { step(0, 2) }
	:: atomic { step(0, 4) }
	:: atomic { step(1, 1) }
	:: atomic { step(1, 6) }
	:: atomic { step(1, 2) }
	:: atomic { step(1, 4) }
	od
}
