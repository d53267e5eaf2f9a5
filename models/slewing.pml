/*
 * An arc's time while its voters' clocks are put back (internal/replica/slew.go), among four voters of whom one lies.
 *
 * Agreement is one step, as the other models show: a block commits if two of the three honest voters sign it. Their clocks
 * are right at first. Each may be put back once, and each may restart, which forgets that. The liar proposes any time.
 * The real allowance shrinks by a sixteenth of the time that passes, which only makes voters stricter, and is left out.
 *
 * Must hold: the arc's time is never over LEAD ahead of the true time; and unless a voter has restarted,
 * every honest one signs a block that has the true time.
 *
 * STANDING  a voter goes by its clock alone
 * BY_BLOCKS a voter's allowance follows the blocks that it has seen, and not its own clock
 */

#define LEAD 1
#define BACK 3
#define START 3
#define END 7

byte now = START, time = START;
byte back[3], allowed[3];
bool restarted;

#define CLOCK(v) (now - back[v])
#ifdef STANDING
#define SIGNS(v, t) (t <= time || t <= CLOCK(v) + LEAD)
#else
#define SIGNS(v, t) (t <= time || t <= CLOCK(v) + allowed[v] + LEAD)
#endif

inline fault(v) {
	if
	:: back[v] == 0 -> back[v] = BACK; allowed[v] = allowed[v] + BACK
	:: allowed[v] = 0; restarted = true
	fi
}

inline follow(v) {
#ifdef BY_BLOCKS
	allowed[v] = (time > CLOCK(v) -> time - CLOCK(v) : 0)
#else
	skip
#endif
}

active proctype arc() {
	byte t;
	do
	:: atomic { now < END -> now++ }
	:: atomic { fault(0) }
	:: atomic { fault(1) }
	:: atomic { fault(2) }
	:: atomic {
		select (t : START .. END + BACK + LEAD);
		if
		:: t > time && SIGNS(0, t) + SIGNS(1, t) + SIGNS(2, t) >= 2 -> time = t; follow(0); follow(1); follow(2)
		:: else
		fi;
		t = 0;
		assert(time <= now + LEAD);
		assert(restarted || SIGNS(0, now) && SIGNS(1, now) && SIGNS(2, now))
	}
	od
}
