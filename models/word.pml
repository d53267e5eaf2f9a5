/*
 * The signer's word (internal/txn/word.go, internal/commit/attempt.go). One request has three positions: one in the
 * first arc, and two in another, which may split at any time. It is sent as two attempts.
 *
 * A word names an attempt and an arc, and says that every position outside that arc has a yes. An honest signer gives
 * one only when it holds those yeses. A lying one gives any. Anyone may send any step to any arc, as often as it
 * likes or never, with any word and any certified result so far: that covers lying coordinators, handoffs and
 * finishers. Each arc's agreement is assumed, and commit.pml has the clocks and the forgetting.
 *
 * Must hold, with an honest signer, or for a request that needs certificates (a member's, a loan, a pin, a write to
 * rights or accounts): an attempt that is applied anywhere gets no no, and is dropped nowhere.
 * With any signer: no position applies the request twice; no arc takes a deadline that is too far ahead unless
 * another has said yes; a receipt proves every part; and what a read has shown is never taken back.
 *
 * ANY_ARC             a word covers all positions outside the arc that reads it, whichever it names
 * ANY_ATTEMPT         a word counts for the other attempt too
 * UNSIGNED            the signature does not cover the word, so a coordinator can add one
 * ANY_REQUEST         a word counts for a request that needs certificates
 * VOUCH_ON_ANY_ANSWER a signer takes any vote for a yes, such as that an op does not suit its key
 * WORD_ACCEPTS        a word excuses a far deadline, as a certified yes does
 * WORD_RESOLVES       a word also resolves an intent, and lets reads see past it
 * SHORT_RECEIPT       a receipt needs only the arc that applied its part at once
 */

#define ALL 7
#define HAS(set, part) (((set) & (part)) == (part))
/* Arcs are sets of positions. Those that there can be are 1, 6, 2 and 4. */
#define EXISTS(arc) (arc == 1 || (arc == 6) != split)
#define WORD(t, arc) (1 << (8 * (t) + (arc)))

bool lies, needsCerts, split;
/* The positions for whose arcs the deadlines are too far ahead. */
byte behind;
/* For each attempt, sets of positions. */
byte yes[2], no[2], intent[2], applied[2], atOnce[2], dropped[2], shown[2];
int words;
/* What the step's word covers. */
byte vouched;

#define TRUSTY (!lies || needsCerts)
#define SHOWN_YES(t, arc) (yes[t] & ~arc)

inline offer(t, arc, named) {
#ifdef ANY_ARC
	vouched = ALL & ~arc
#else
	vouched = ALL & ~named
#endif
}

#ifdef ANY_ATTEMPT
#define GIVEN(t, named) (words & (WORD(0, named) | WORD(1, named)))
#else
#define GIVEN(t, named) (words & WORD(t, named))
#endif

#ifdef UNSIGNED
#define SIGNED(t, named) true
#else
#define SIGNED(t, named) (lies || GIVEN(t, named))
#endif

#ifdef ANY_REQUEST
#define COUNTS(t, named) SIGNED(t, named)
#else
#define COUNTS(t, named) (!needsCerts && SIGNED(t, named))
#endif

inline pickWord(t, arc) {
	if
	:: vouched = 0
	:: COUNTS(t, 0) -> offer(t, arc, 0)
	:: COUNTS(t, 1) -> offer(t, arc, 1)
	:: COUNTS(t, 2) -> offer(t, arc, 2)
	:: COUNTS(t, 4) -> offer(t, arc, 4)
	:: COUNTS(t, 6) -> offer(t, arc, 6)
	fi
}

inline apply(t, arc) {
	assert(((applied[0] | applied[1]) & arc) == 0);
	applied[t] = applied[t] | arc
}

inline accept(t, arc) {
	assert((behind & arc) == 0 || SHOWN_YES(t, arc));
	yes[t] = yes[t] | arc
}

#ifdef WORD_ACCEPTS
#define EARLY(t, arc) ((behind & arc) && !SHOWN_YES(t, arc) && !vouched)
#else
#define EARLY(t, arc) ((behind & arc) && !SHOWN_YES(t, arc))
#endif
#define FREE(t, arc) (((intent[1 - t] | applied[1 - t]) & arc) == 0)

inline vote(t, arc) {
	pickWord(t, arc);
	if
	:: (yes[t] | no[t]) & arc || EARLY(t, arc)
	:: else ->
		if
		/* A failed check, a lock, the quota, the other attempt's memo or the deadline. */
		:: no[t] = no[t] | arc
		:: FREE(t, arc) -> accept(t, arc); intent[t] = intent[t] | arc
		:: FREE(t, arc) && HAS(arc | yes[t] | vouched, ALL) -> accept(t, arc); apply(t, arc); atOnce[t] = atOnce[t] | arc
		fi
	fi
}

inline resolve(t, arc) {
#ifdef WORD_RESOLVES
	pickWord(t, arc);
#endif
	if
	:: HAS(yes[t] | vouched, ALL) -> shown[t] = shown[t] | arc
	:: HAS(yes[t] | vouched, ALL) -> intent[t] = intent[t] & ~arc; apply(t, arc)
	:: no[t] -> intent[t] = intent[t] & ~arc; dropped[t] = dropped[t] | arc
	:: skip
	fi
}

#ifdef VOUCH_ON_ANY_ANSWER
#define HELD(t) (yes[t] | no[t])
#else
#define HELD(t) yes[t]
#endif

#ifdef SHORT_RECEIPT
#define RECEIPT(t) (atOnce[t] != 0)
#else
#define RECEIPT(t) (yes[t] == ALL)
#endif

inline step(t, arc) {
	if
	:: EXISTS(arc) -> vote(t, arc)
	:: EXISTS(arc) && (intent[t] & arc) -> resolve(t, arc)
	/* The signer's directory may be stale. */
	:: !lies && HAS(HELD(t) | arc, ALL) -> words = words | WORD(t, arc)
	fi;
	vouched = 0;
	assert(!TRUSTY || !applied[t] || !(no[t] | dropped[t]));
	assert(!RECEIPT(t) || !(no[t] | dropped[t]));
	assert((shown[t] & dropped[t]) == 0)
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
