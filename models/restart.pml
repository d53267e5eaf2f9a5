/*
 * A voter that comes back with an empty disk (internal/safety/restart.go).
 *
 * Four voters, q = 3, one term. Voter 0 is wiped once. Voter 3 lies: it signs everything and
 * reports no certificate. That is one fault more than the cohort bears, so this checks what the
 * restart rule adds. Certificates are known to whoever voted for a child, and answers arrive late.
 *
 * Must hold: voter 0 never votes twice in a round, and it signs no read until it knows of every
 * block that was committed before it restarted.
 *
 * SIT_OUT_ONE   it sits out one round after the highest certificate, not two
 * COUNT_ITSELF  a blank voter counts as one of the q that answer
 * OLD_ANSWERS   answers are not tied to a fresh nonce
 */

#define HONEST 3
#define ROUNDS 5
#define TWO(set) (set == 3 || set >= 5)
#define CERTIFIED(r) (r == 0 || TWO(votes[r]))
#define NONE 255

#ifdef SIT_OUT_ONE
#define SIT_OUT 1
#else
#define SIT_OUT 2
#endif
#ifdef COUNT_ITSELF
#define ENOUGH (heard != 0)
#else
#define ENOUGH (heard == 6)
#endif

byte votes[ROUNDS + 1];
byte voted[HONEST], high[HONEST];
byte answer[HONEST] = NONE;
bool recovering;
byte heard, highest, floor;
/* The last round committed, now and at the wipe. */
byte committed, saved;

active [HONEST] proctype voter() {
	byte r;
end:	do
	:: atomic {
		select (r : 1 .. 5);
		if
		:: r > voted[_pid] && CERTIFIED(r - 1) && (_pid != 0 || !recovering && r > floor) ->
			assert(!(votes[r] & 1 << _pid));
			votes[r] = votes[r] | 1 << _pid;
			voted[_pid] = r;
			high[_pid] = (r - 1 > high[_pid] -> r - 1 : high[_pid]);
			committed = (CERTIFIED(r) && r - 1 > committed -> r - 1 : committed)
		:: else
		fi;
		r = 0
	}
#ifdef OLD_ANSWERS
	:: d_step { _pid != 0 && answer[_pid] == NONE; answer[_pid] = high[_pid] }
#else
	:: d_step { _pid != 0 && answer[_pid] == NONE && recovering; answer[_pid] = high[_pid] }
#endif
	:: d_step {
		recovering && answer[_pid] != NONE;
		heard = heard | 1 << _pid;
		highest = (answer[_pid] > highest -> answer[_pid] : highest)
	}
	od
}

active proctype wipe() {
	d_step { recovering = true; voted[0] = 0; high[0] = 0; saved = committed };
end:	d_step {
		ENOUGH;
		high[0] = highest;
		floor = highest + SIT_OUT;
		recovering = false;
		assert(high[0] >= saved)
	}
}
