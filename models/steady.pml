/*
 * Deadlines by a steady time, which no wall clock moves. A design that no code follows yet: journal/entries.md.
 *
 * Each block carries a second time, which its coordinator chooses. Four voters, one of which lies and coordinates, and any
 * three commit. The liar also keeps the attempt, and is the entry that shows its sender any old block. One tick is a span in
 * which the arc may commit a block. Monotonic clocks run at one rate, and no wall clock appears, so any may be wrong.
 *
 * The rule: a voter counts on from the furthest steady time that it has signed, by its monotonic clock, and signs no block that
 * is over SLACK behind that. A sender counts on from a certified one in the same way, and its attempt ends LIFE later.
 * A voter that restarts has lost the count, and goes on from the last time that it signed.
 *
 * Must hold: with at most one honest voter's count lost meanwhile, the attempt applies within LIFE + SLACK ticks of its
 * signing, or within as much more as that voter lost. So a stored certificate of any age is safe, and an idle sender asks nothing.
 *
 * Variants that spin must refute:
 *   FROM_LAST       a voter counts on from the last block alone, so that the slack adds up
 *   SENDERS_CLOCK   the sender counts on from when its entry says that the block was made
 *   FREE_RESTARTS   a restart is taken to cost nothing
 */

#define LIFE 1
#define SLACK 1
#define TOP 6
#define HONEST 3

byte now;
/* last[v] is the last steady time that v signed, and count[v] its count from the furthest. */
byte last[HONEST], count[HONEST];
/* The entry keeps one certified time, and the sender counts on from it once it has it. */
byte kept, counted, deadline, madeAt, lost;
bool shown, made, restarted;

#define TAKES(v) (steady + SLACK >= count[v] && steady >= last[v])

inline sign(v) {
	last[v] = steady;
#ifdef FROM_LAST
	count[v] = steady
#else
	count[v] = (steady > count[v] -> steady : count[v])
#endif
}

inline tick() {
	now++;
	count[0]++; count[1]++; count[2]++;
	counted = counted + shown
}

inline restart(v) {
	restarted = true;
	lost = count[v] - last[v];
	count[v] = last[v]
}

active proctype arc() {
	byte steady;
end:	do
	:: atomic { now < TOP -> tick() } /* the arc is idle, or out */
	:: atomic { now < TOP ->
		select(steady : 0 .. TOP);
		if
		:: TAKES(0) && TAKES(1) -> sign(0); sign(1)
		:: TAKES(0) && TAKES(2) -> sign(0); sign(2)
		:: TAKES(1) && TAKES(2) -> sign(1); sign(2)
		:: else -> goto refused
		fi;
#ifdef FREE_RESTARTS
		assert(!made || steady > deadline || now - madeAt <= LIFE + SLACK);
#else
		assert(!made || steady > deadline || now - madeAt <= LIFE + SLACK + lost);
#endif
		if
		:: !shown -> kept = steady
		:: skip
		fi;
		tick();
refused:	steady = 0
	}
	:: atomic { !restarted -> restart(0) }
	:: atomic { !shown ->
		shown = true;
#ifdef SENDERS_CLOCK
		select(counted : kept .. TOP)
#else
		counted = kept
#endif
	}
	:: atomic { shown && !made -> made = true; madeAt = now; deadline = counted + LIFE }
	od
}
