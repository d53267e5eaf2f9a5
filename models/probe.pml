/*
 * Seat first: a newcomer is seated before it has a copy, and probes the old cohort before that
 * (journal/probe-before-seating.md). Restarts and blankness are those of internal/safety.
 *
 * Both cohorts have four voters, q = 3, and one liar, which signs everything, helps nobody, and answers with any true
 * certificate or none. The old one has one term and a window of 1. Its voter 0 may be wiped, or restored from a copy
 * that it notices, and its voters lose what they had not synced. The new one is voters 0 and 1, the newcomer and
 * the liar, and has two rival blocks in one round. Any restart sits that round out (restart.pml).
 * The newcomer starts again STARTS times: after a power cut, wiped, from a copy of its home, or from an old
 * disk that it cannot notice. An answer says the same however late it comes, so it is heard as it is given.
 *
 * Together the two halves are too many states. PART=1 has the old cohort, and shows that a proof never covers a cohort that
 * existed when its nonce was drawn. Nor did that one's descendants. PART=2 takes only that as given, and has the newcomer's home.
 *
 * Must hold: the newcomer never signs both rivals. Unless its disk is old unnoticed, it is blank if it has forgotten a vote.
 * It signs nothing without a durable copy. If it has kept its disk since it offered itself it is not blank, and if it has
 * kept running it votes without asking anyone. Enough honest voters can vouch for its copy.
 *
 * NO_PROBE           a newcomer is simply never blank
 * FEW_ANSWERS        f + 1 answers make a proof; so do q with its own
 * OLD_ANSWERS        answers are not tied to a fresh nonce
 * ANY_COHORT         or to the cohort that the new one follows
 * BLANK_ANSWERS      a blank voter's answer counts
 * WHOLE_AT_ONCE      or that of a wiped one that has only caught up
 * VOTE_UNSYNCED      an old voter signs before its certificate is on the disk
 * LAST_ANSWER        the proof has the last answer's height, not the highest
 * START_AT_HEIGHT    the new epoch may start at the proof's height
 * ANY_GENERATION     the proof counts in a cohort that stewards made
 * COPY_KEEPS_PROOF   a home that notices that it is a copy keeps the stored proof
 * SKIP_AFTER_RESTART a stored proof spares the newcomer its restart too
 * DROP_KEEPS_PROOF   a running peer that gives up its promises keeps the proof
 * DROP_KEEPS_NONCE   or the probe that is under way
 * PROOF_CLEARS_VOTES each start takes the proof to mean that nothing is signed
 * VOTE_WITHOUT_COPY  the newcomer votes while it copies
 * OFFER_BEFORE_PROOF it offers itself while it still probes
 * OFFER_BEFORE_SYNC  or before the proof is on the disk
 * LATE_ANSWERS       later answers, or a later probe, raise a proof
 * UNNAMED_HEIGHT     the block that seats it need not lie above the height in its offer
 * TOO_MANY_EMPTY     more than f seats go to peers with no copy
 * NOBODY_VOTES       is no mistake: it claims that a newcomer that was once wiped never votes, to show that one does
 */

#define HONEST 3
#define NONE 255
#define TWO(set) ((set) == 3 || (set) >= 5)
#define MAX(a, b) (a > b -> a : b)

/* The old cohort. Blocks up to certified have certificates, and the one above has votes. */
byte certified, votes, ending = NONE;
byte high[HONEST], synced[HONEST];
/* Voter 0 after its wipe. */
bool wiped, recovering;
byte floor, forgotten;
/* The height that the new cohort starts at, once it exists. revived says that stewards made it. */
byte start = NONE;
bool revived;

/* The newcomer's home: the proof's height, whether it has a copy, and its promises in the new cohort. */
typedef Home { byte proof = NONE; bool data; bool entered; bool blank; byte voted };
Home home, backup;
/* Its memory. proved is the height of a proof that this run made. */
byte heard, highest, proved = NONE;
bool running, mayVote;
/* The voters that answered an earlier probe while they had no certificate, which is the best for a liar to replay. */
byte recorded;
/* What has happened, whoever remembers it. */
byte starts, signatures;
byte offeredAt;
bool existed, offered, keptDisk, keptRunning, unnoticed, everWiped;

#ifdef WHOLE_AT_ONCE
#define BLANK(v) (v == 0 && recovering)
#else
#define BLANK(v) (v == 0 && (recovering || high[0] < forgotten))
#endif
#ifdef BLANK_ANSWERS
#define ANSWERS(v) true
#else
#define ANSWERS(v) !BLANK(v)
#endif
#ifdef FEW_ANSWERS
#define ENOUGH (heard != 0)
#else
#define ENOUGH TWO(heard)
#endif
#ifdef LATE_ANSWERS
#define PROBING true
#else
#define PROBING (proved == NONE && home.proof == NONE)
#endif
#if defined(OFFER_BEFORE_PROOF) || defined(NO_PROBE)
#define MAY_OFFER true
#elif defined(OFFER_BEFORE_SYNC)
#define MAY_OFFER (proved != NONE)
#else
#define MAY_OFFER (home.proof != NONE)
#endif
#if defined(NO_PROBE)
#define COVERS(height) true
#elif defined(START_AT_HEIGHT)
#define COVERS(height) (!revived && start >= height)
#elif defined(ANY_GENERATION)
#define COVERS(height) (start > height)
#else
#define COVERS(height) (!revived && start > height)
#endif
#ifdef UNNAMED_HEIGHT
#define ABOVE_OFFER true
#else
#define ABOVE_OFFER (certified >= offeredAt)
#endif
#ifdef VOTE_WITHOUT_COPY
#define HAS_COPY true
#else
#define HAS_COPY home.data
#endif
/* The honest voters of the new cohort that came with the data. */
#ifdef TOO_MANY_EMPTY
#define CARRIED 1
#else
#define CARRIED 3
#endif

inline assign(to, from) {
	to.proof = from.proof; to.data = from.data; to.entered = from.entered; to.blank = from.blank; to.voted = from.voted
}

inline vote(v) {
	votes = votes | 1 << v;
	high[v] = certified;
#ifndef VOTE_UNSYNCED
	synced[v] = certified;
#endif
	if
	:: TWO(votes) -> start = (certified == ending && !revived -> ending : start); certified++; votes = 0
	:: else
	fi
}

inline hear(v, height) {
	heard = heard | 1 << v;
#ifdef LAST_ANSWER
	highest = height;
#else
	highest = MAX(highest, height);
#endif
#ifdef OLD_ANSWERS
	recorded = (height == 0 -> recorded | 1 << v : recorded)
#endif
}

inline endProbe() { heard = 0; highest = 0 }

inline startAgain() { starts++; endProbe(); proved = NONE; running = false; mayVote = false; keptRunning = false }

inline sign(rival) {
	home.voted = rival;
	signatures = signatures | rival;
	assert(signatures != 3);
#ifdef NOBODY_VOTES
	assert(!everWiped);
#endif
	assert(home.data)
}

#define OLD_VOTER(v) \
	:: d_step { certified < HEIGHTS && certified <= ending && !(votes & 1 << v) && (v != 0 || !recovering && certified >= floor); vote(v) } \
	:: d_step { high[v] < certified && (v != 0 || !recovering); high[v] = certified } \
	:: d_step { high[v] > synced[v]; high[v] = synced[v] } \
	:: d_step { PROBING && ANSWERS(v) && !(heard & 1 << v); hear(v, high[v]) }

active proctype world() {
end:	do
#if PART == 1
	OLD_VOTER(0) OLD_VOTER(1) OLD_VOTER(2)
	:: d_step { !wiped; wiped = true; recovering = true; high[0] = 0; synced[0] = 0 }
	:: d_step {
		recovering;
		recovering = false;
		high[0] = MAX(high[1], high[2]); synced[0] = high[0];
		forgotten = high[0] + 1; floor = high[0] + 2
	}
	/* The block that seats the newcomer rests on its offer. Stewards need none, and the old voters may not know of them. */
	:: d_step { offered && ending == NONE && votes == 0 && ABOVE_OFFER; ending = certified + 1 }
	:: d_step { start == NONE; start = certified; revived = true }

	/* The probe. The liar's answer always counts, and may raise the height, even to that of a block which another term abandoned. */
	:: d_step { PROBING && highest <= certified; highest++ }
#ifdef ANY_COHORT
	:: d_step { PROBING; hear(1, 0); hear(2, 0) }
#endif
#ifdef OLD_ANSWERS
	:: d_step { PROBING; heard = heard | recorded }
#endif
	:: d_step { starts < STARTS && start != NONE; startAgain(); home.proof = NONE; existed = true }
	:: d_step {
		start != NONE;
		assert(!existed || !COVERS(proved));
		assert(revived || !keptRunning || COVERS(proved))
	}
#else
	:: d_step { start == NONE && offered; start = 1 }
	:: d_step { PROBING && heard == 0; heard = 3; highest = (start != NONE) }
#endif
	:: d_step { PROBING && ENOUGH; proved = highest; endProbe() }
	:: d_step { proved != NONE; home.proof = proved }
	:: d_step {
		!offered && start == NONE && MAY_OFFER;
		offered = true; offeredAt = (home.proof == NONE -> 0 : home.proof); keptDisk = true; keptRunning = proved != NONE || home.proof == NONE
	}

#if PART == 2
	/* Its copy comes from the old cohort, or once that has ended from more than f voters of the new. */
	:: d_step { !home.data; assert(start == NONE || TWO(CARRIED)); home.data = true }
	:: d_step {
		!running && start != NONE && HAS_COPY;
		running = true;
#ifdef SKIP_AFTER_RESTART
		mayVote = COVERS(proved) || COVERS(home.proof);
#else
		mayVote = COVERS(proved);
#endif
#ifdef PROOF_CLEARS_VOTES
		home.entered = home.entered && !COVERS(home.proof);
#endif
		if
		:: !home.entered -> home.entered = true; home.voted = 0; home.blank = !COVERS(proved) && !COVERS(home.proof)
		:: else
		fi;
		assert(home.blank || unnoticed || home.voted == signatures);
		assert(revived || !keptDisk || !home.blank);
		assert(revived || !keptRunning || mayVote)
	}
	:: d_step { mayVote && home.voted == 0; sign(1) }
	:: d_step { mayVote && home.voted == 0; sign(2) }
	/* One that has restarted in the ordinary way votes in later rounds. */
	:: d_step { running && !mayVote && signatures == 0; home.blank = false; sign(4) }

	/* It gives the arc up while it runs, as when its copy is damaged. */
	:: d_step {
		home.entered;
		running = false; mayVote = false; keptDisk = false; keptRunning = false;
		home.data = false; home.entered = false; home.blank = false; home.voted = 0;
#ifndef DROP_KEEPS_PROOF
		proved = NONE; home.proof = NONE;
#endif
#ifndef DROP_KEEPS_NONCE
		endProbe()
#endif
	}
	:: d_step { starts < STARTS; assign(backup, home) }
	:: d_step { starts < STARTS; startAgain() }
	:: d_step {
		starts < STARTS;
		startAgain(); keptDisk = false; everWiped = true;
		home.proof = NONE; home.data = false; home.entered = false; home.blank = false; home.voted = 0
	}
	:: d_step {
		starts < STARTS;
		startAgain(); keptDisk = false; assign(home, backup);
#ifndef COPY_KEEPS_PROOF
		home.proof = NONE;
#endif
		home.blank = home.entered
	}
	:: d_step { starts < STARTS; startAgain(); keptDisk = false; assign(home, backup); unnoticed = true }
#endif
	od
}
