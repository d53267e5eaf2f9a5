/*
 * Votes, terms and power cuts in one epoch (internal/safety: vote.go, timeout.go).
 *
 * Four voters, q = 3. The fourth lies: it signs everything, reports no certificate, and
 * coordinates every term. So any block may be offered, and two honest signatures make a quorum.
 * Each round of the first term has two rival blocks. An honest voter may lose power at any moment.
 *
 * Must hold: any two committed blocks lie on one chain.
 *
 * SIGN_BEFORE_SYNC  a vote may leave before its promise is on the disk
 * FORGET_TIMEOUT    a timeout may leave before its promise is on the disk
 * IGNORE_TIMEOUTS   a term's first block may extend any certified block
 */

#define HONEST 3
#define STEPS 2
#define ROUNDS 4
#define BLOCKS (2 * ROUNDS + 1)

/* Block 0 is the epoch's start. Rounds 1 and 2 are term 0, and 3 and 4 are term 1. */
#define ROUND(b) ((b + 1) / 2)
#define TERM(r) ((r - 1) / STEPS)
#define OPENS(r) (r > 1 && (r - 1) % STEPS == 0)
#define TWO(set) (set == 3 || set >= 5)
#define CERTIFIED(b) (b == 0 || TWO(votes[b]))
#define NONE 255

byte parent[BLOCKS] = NONE;
byte votes[BLOCKS];
bool committed[BLOCKS];

/* The safety record, in memory and on the disk. high is a round. */
byte voted[HONEST], high[HONEST], term[HONEST];
byte diskVoted[HONEST], diskHigh[HONEST], diskTerm[HONEST];
/* The lowest high that a voter has signed in a timeout into term 1. */
byte reported[HONEST] = NONE;

#define ALLOWS(v, p) (reported[v] <= ROUND(p) -> 1 : 0)
#ifdef IGNORE_TIMEOUTS
#define PROVES_TERM(p) true
#else
#define PROVES_TERM(p) (ALLOWS(0, p) + ALLOWS(1, p) + ALLOWS(2, p) >= 2)
#endif
#define JUSTIFIED(b, p) (CERTIFIED(p) && ROUND(p) < ROUND(b) && \
	(OPENS(ROUND(b)) -> PROVES_TERM(p) : ROUND(p) + 1 == ROUND(b)))

hidden byte other, ancestor;

inline sync(v) { diskVoted[v] = voted[v]; diskHigh[v] = high[v]; diskTerm[v] = term[v] }

inline commit(c) {
	committed[c] = true;
	for (other : 1 .. BLOCKS - 1) {
		if
		:: committed[other] ->
			ancestor = (other > c -> other : c);
			do
			:: ancestor > other || ancestor > c -> ancestor = parent[ancestor]
			:: else -> break
			od;
			assert(ancestor == other || ancestor == c)
		:: else
		fi
	}
}

inline vote(v, b, p) {
	parent[b] = p;
	voted[v] = ROUND(b);
	term[v] = TERM(ROUND(b));
	high[v] = (ROUND(p) > high[v] -> ROUND(p) : high[v]);
#ifndef SIGN_BEFORE_SYNC
	sync(v);
#endif
	votes[b] = votes[b] | 1 << v;
	if
	:: CERTIFIED(b) && p != 0 && !OPENS(ROUND(b)) -> commit(p)
	:: else
	fi
}

#define OFFER(b, p) :: d_step { \
	ROUND(b) > voted[_pid] && TERM(ROUND(b)) >= term[_pid] && (parent[b] == NONE || parent[b] == p) && \
	JUSTIFIED(b, p); vote(_pid, b, p); skip }

active [HONEST] proctype voter() {
end:	do
	OFFER(1, 0) OFFER(2, 0)
	OFFER(3, 1) OFFER(4, 2)
	OFFER(5, 0) OFFER(5, 1) OFFER(5, 2) OFFER(5, 3) OFFER(5, 4)
	OFFER(7, 5)
	:: d_step {
		reported[_pid] == NONE;
		term[_pid] = 1;
#ifndef FORGET_TIMEOUT
		sync(_pid);
#endif
		reported[_pid] = high[_pid]
	}
	:: d_step { voted[_pid] = diskVoted[_pid]; high[_pid] = diskHigh[_pid]; term[_pid] = diskTerm[_pid] }
	od
}
