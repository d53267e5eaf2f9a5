/*
 * Two recoveries of one cohort (internal/revival: rivals.go, fence.go; internal/node: recovery_nominees.go).
 *
 * There are VOTERS voters, at most 5. Two stewards who know nothing of each other each halt any voters, and draft a cohort of any of those.
 * Any of them then store the draft, in any order, and testify to what they have stored. Each checkpoint reaches any voters,
 * however late. One disk may be wiped at any moment, and one voter may be dead for good, and be written off by either steward.
 * Which block a recovery starts from is left out.
 *
 * Must hold: if one of the two says that it keeps every saved write, and the other was stored first or says so too, they do not
 * both get a super-majority. With LIAR=1 a voter hides drafts and enters both, and that must hold if both claim to bear it.
 *
 * ANY_HALF        half of the voters are a majority without the last seat
 * FORGET          survivors store nothing
 * READ_FIRST      a steward goes by the testimony that she had before they stored her draft
 * COUNT_BLANK     the testimony of a wiped voter counts
 * COUNT_REVOKED   a voter that was written off counts as a witness
 * FENCE_QUORUM    a recovery that accepts loss may leave a majority free
 * NOT_BEGUN       it is enough that more than f of a rival's voters have not entered it yet
 */

#define N VOTERS
#define ALL ((1 << N) - 1)
#define LAST (1 << (N - 1))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define QUORUM(s) (2 * COUNT(s) / 3 + 1)
#define FAULTS(s) (COUNT(s) - QUORUM(s))
#ifdef ANY_HALF
#define MAJORITY(s) (2 * COUNT(s) >= N)
#else
#define MAJORITY(s) (2 * COUNT(s) > N || 2 * COUNT(s) == N && ((s) & LAST))
#endif
#define OTHER (1 - me)

byte dead, liar, blank;
/* For each recovery: its voters, who has stored it, and who has entered it. */
byte seats[2], stored[2], entered[2];
/* lossless is what its steward was told. later is set if she began to store it after the other was complete. */
bool complete[2], lossless[2], later[2];

inline pick(set) {
	if
	:: (set) & 1 -> v = 1
	:: (set) & 2 -> v = 2
	:: (set) & 4 -> v = 4
	:: (set) & 8 -> v = 8
	:: (set) & 16 -> v = 16
	fi
}

proctype steward(byte me) {
	byte v, halted, witnesses, revoked, early;
	bool rival;
	atomic {
		do
		:: pick(ALL & ~dead & ~seats[me] & ~(v -> 2 * v - 1 : 0)); seats[me] = seats[me] | v
		:: seats[me] && seats[me] != seats[OTHER] -> break
		od;
		if :: revoked = dead :: skip fi;
		v = 0; later[me] = complete[OTHER];
#ifdef READ_FIRST
		early = stored[OTHER]
#endif
	}
	do
	:: atomic {
		pick(ALL & ~dead & ~halted & (~entered[OTHER] | liar));
		halted = halted | v;
#ifndef FORGET
		stored[me] = stored[me] | v & ~liar;
#endif
#ifndef READ_FIRST
		early = stored[OTHER];
#endif
		rival = rival || (early & v) != 0;
#ifndef READ_FIRST
		early = 0;
#endif
#ifdef COUNT_BLANK
		witnesses = witnesses | v;
#else
		witnesses = witnesses | v & ~blank;
#endif
		v = 0
	}
#ifdef FENCE_QUORUM
	:: atomic { COUNT(ALL & ~halted & ~revoked) < QUORUM(ALL);
#else
	:: atomic { !MAJORITY(ALL & ~halted & ~revoked) || MAJORITY(halted);
#endif
#ifdef COUNT_REVOKED
		witnesses = witnesses | revoked;
#endif
		lossless[me] = (LIAR -> COUNT(witnesses) > N / 2 + 1 : MAJORITY(witnesses)) && (!rival ||
#ifdef NOT_BEGUN
			COUNT(witnesses & seats[OTHER]) > FAULTS(seats[OTHER]));
#else
			COUNT(seats[0] & seats[1]) > FAULTS(seats[0]) + FAULTS(seats[1]) + LIAR);
#endif
		complete[me] = true; halted = 0; witnesses = 0; revoked = 0; rival = false; early = 0;
		break
	}
	od;
	do
	:: atomic { pick(seats[me] & ~entered[me] & (~entered[OTHER] | liar)); entered[me] = entered[me] | v; v = 0 }
	od
}

#define SERVES(r) (complete[r] && COUNT(entered[r]) >= QUORUM(seats[r]))
#define CLAIMS(r) (lossless[r] && (later[r] || lossless[1 - r]))

init {
	byte v;
	atomic {
		if :: pick(ALL); dead = v :: skip fi;
		if :: LIAR -> pick(ALL & ~dead); liar = v :: else fi;
		v = 0; run steward(0); run steward(1)
	}
	do
	/* A voter that forgets which cohort it has entered counts as a liar. */
	:: atomic { !blank && !LIAR; pick(ALL & ~entered[0] & ~entered[1]); blank = v; stored[0] = stored[0] & ~v; stored[1] = stored[1] & ~v; v = 0 }
	:: atomic { SERVES(0) && SERVES(1) && (CLAIMS(0) || CLAIMS(1)) -> assert(false) }
	od
}
