/*
 * A voter that loses its disk and knows it, across a change of term (internal/safety: restart.go, vote.go).
 *
 * Four voters, q = 3. Voter 0 is wiped once. Voter 3 signs everything, reports nothing, coordinates both
 * terms and keeps every signature, so two honest ones make a quorum. The window is 1. Term 0 is one chain, in which a
 * certificate in round r commits round r - 1. Term 1's first block may hang from any certified one.
 *
 * Must hold: that block is never certified on a parent below a committed block.
 *
 * NO_LOCK        a voter trusts the timeouts, even against a certificate that its own votes rested on
 * WHOLE_AT_ONCE  a blank voter is whole once it has caught up, before it has a certificate as high as any that it may have had
 */

#define HONEST 3
#define ROUNDS 5
#define TWO(set) ((set) == 3 || (set) >= 5)
#define CERTIFIED(r) (r == 0 || TWO(votes[r]))
#define NONE 255
#define MAX(a, b) (a > b -> a : b)

#ifdef NO_LOCK
#define FREE(v, p) true
#else
#define FREE(v, p) (high[v] <= p)
#endif
#ifdef WHOLE_AT_ONCE
#define WHOLE(v) (v != 0 || !recovering)
#else
#define WHOLE(v) (v != 0 || !recovering && high[0] >= forgotten)
#endif

byte votes[ROUNDS + 1];
/* By parent: the voters whose timeouts allow it, and those that signed term 1's first block on it. */
byte allow[ROUNDS + 1], rival[ROUNDS + 1];
byte voted[HONEST], high[HONEST];
bool left[HONEST], opened[HONEST];
bool wiped, recovering, heardEnd;
byte heard, highest, floor, forgotten, committed, lowestRival = NONE;
hidden byte x;

inline check() { assert(lowestRival == NONE || lowestRival >= committed) }

#define VOTE(v, r) :: d_step { !left[v] && !opened[v] && r > voted[v] && CERTIFIED(r - 1) && (v != 0 || !recovering && r > floor); \
	votes[r] = votes[r] | 1 << v; voted[v] = r; high[v] = MAX(high[v], r - 1); \
	committed = (CERTIFIED(r) -> MAX(committed, r - 1) : committed); check() }
#define OPEN(v, p) :: d_step { !opened[v] && CERTIFIED(p) && TWO(allow[p]) && WHOLE(v) && FREE(v, p) && (v != 0 || !heardEnd); \
	opened[v] = true; rival[p] = rival[p] | 1 << v; \
	lowestRival = (TWO(rival[p]) && p < lowestRival -> p : lowestRival); check() }
#define TIMEOUT(v) :: d_step { !left[v] && WHOLE(v); left[v] = true; \
	for (x : high[v] .. ROUNDS) { allow[x] = allow[x] | 1 << v }; skip }
#define ANSWER(v) :: d_step { recovering && !(heard & 1 << v); heard = heard | 1 << v; \
	highest = MAX(highest, high[v]); heardEnd = heardEnd || left[v] }
#define ROUND(v, r) VOTE(v, r) OPEN(v, r)
#define VOTER(v) OPEN(v, 0) ROUND(v, 1) ROUND(v, 2) ROUND(v, 3) ROUND(v, 4) ROUND(v, 5) TIMEOUT(v)

active proctype cohort() {
end:	do
	VOTER(0) VOTER(1) VOTER(2) ANSWER(1) ANSWER(2)
	:: d_step { !wiped; wiped = true; recovering = true; voted[0] = 0; high[0] = 0; left[0] = false; opened[0] = false }
	/* One that hears of term 1 sits out all of term 0, and term 1's first block. */
	:: d_step {
		recovering && heard == 6;
		recovering = false;
		high[0] = highest;
		forgotten = (heardEnd -> NONE : highest + 1);
		floor = (heardEnd -> NONE : highest + 2)
	}
	:: d_step { wiped && !recovering && forgotten <= ROUNDS && high[0] < forgotten && CERTIFIED(forgotten); high[0] = forgotten }
	od
}
