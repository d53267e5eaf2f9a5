/*
 * How late a liar can land a write that it has kept. A design that no code follows yet: journal/entries.md.
 *
 * Four voters, one of which lies, and any three commit. The liar coordinates, or is the entry that carries the
 * attempt, so it chooses when that is proposed and which voters hear of each block. Blocks' dates play no part,
 * since a liar or a step of the clocks can hold them back (PC9). One tick is a span in which the arc may commit a block.
 * To sign for a height is to cast the vote that commits it. Voters' monotonic clocks are taken to run at one rate.
 *
 * The rule: an attempt names a height that its sender has seen certified. A voter refuses it once LIFE of its own
 * ticks have gone by since it signed for a later height. One that has restarted cannot know that, so it refuses
 * every height below the one that it woke with.
 *
 * Must hold: the attempt never applies after the arc has served for over LIFE ticks since it was signed.
 * And an attempt that names the newest height is refused by no honest voter, however long the arc has idled.
 *
 * Variants that spin must refute:
 *   BLIND          the attempt is dated by its sender's clock, which may be fast, and voters' clocks are right
 *   UNPROVED       the sender takes the height from its entry, with no certificate
 *   RESTART_FORGETS a voter that restarts counts from then
 *   OWN_AGE        a voter counts from when it signed the named height itself, so an idle arc refuses all
 */

#define LIFE 2
#define TOP 5
#define HONEST 3
#define NEVER 255

byte now, height;
/* passed[v * (TOP + 1) + h] is when v first signed for a height above h, and lowest[v] the least that it still takes. */
byte passed[HONEST * (TOP + 1)] = NEVER;
byte top[HONEST], lowest[HONEST], signedTop[HONEST];
bool made;
byte named, deadline, served;

#define PASSED(v, h) passed[v * (TOP + 1) + h]

#ifdef BLIND
#define TAKES(v) (now <= deadline && deadline <= now + LIFE)
#else
#ifdef OWN_AGE
#define TAKES(v) (named >= lowest[v] && (named > top[v] || named == top[v] && now - signedTop[v] < LIFE))
#else
#define TAKES(v) (named >= lowest[v] && (PASSED(v, named) == NEVER || now - PASSED(v, named) < LIFE))
#endif
#endif

inline sign(v) {
	signedTop[v] = now;
	do
	:: top[v] < height -> PASSED(v, top[v]) = now; top[v]++
	:: else -> break
	od
}

inline restart(v) {
#ifdef RESTART_FORGETS
	k = 0;
	do
	:: k < top[v] -> PASSED(v, k) = now; k++
	:: else -> break
	od;
	k = 0
#else
	lowest[v] = top[v]
#endif
}

active proctype arc() {
	byte k;
end:	do
	:: atomic { now < TOP -> /* a block, which one honest voter may miss */
		height++;
		if
		:: sign(0); sign(1)
		:: sign(0); sign(2)
		:: sign(1); sign(2)
		:: sign(0); sign(1); sign(2)
		fi;
		now++;
		served = served + made
	}
	:: atomic { now < TOP -> now++ } /* the arc is idle, or out */
	:: atomic { restart(0) }
	:: atomic { restart(1) }
	:: atomic { restart(2) }
	:: atomic { !made ->
		made = true;
#ifdef BLIND
		select(deadline : 0 .. TOP)
#else
#ifdef UNPROVED
		select(named : 0 .. TOP)
#else
		if
		:: named = height; assert(TAKES(0) && TAKES(1) && TAKES(2))
		:: height > 0 -> named = height - 1
		fi
#endif
#endif
	}
	:: atomic { made && TAKES(0) + TAKES(1) + TAKES(2) >= 2 -> assert(served <= LIFE); break }
	od
}
