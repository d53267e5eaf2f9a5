/*
 * One key's expiry (internal/txn/expiry.go), among four voters of whom one lies and coordinates.
 *
 * Agreement is one step, as the other models show: a block commits if two of the three honest voters
 * sign it. Their clocks run at one rate, and each may be off by up to OFF. The liar gives each block
 * any Clocks. The key is written once with a ttl. After that the liar proposes deletions, proves
 * reads, and has a transaction of another arc lock the key and be resolved. Once the key has been
 * seen to be gone, the clocks may also be put back.
 *
 * Must hold: the key is never seen to be gone more than EARLY before its ttl has truly passed; once
 * it has been, it is never seen again; and a resolution finds what its yes found.
 *
 * BACKDATED     voters take a fast clock that is far behind their own
 * POSTDATED     voters take a slow clock that is far ahead of their own
 * TRUSTING      one honest voter signs by its hints, and not by its own clock
 * READ_BY_CLOCK a read finds an overdue key absent, with no block
 * PAST_LOCKS    a block deletes a key that is locked
 */

#define TTL 5
#define OFF 4
#define FAST_SLACK 2
#define SLOW_SLACK 1
#define EARLY (FAST_SLACK + SLOW_SLACK)
#define START 4
#define END 11
#define LATEST (END + OFF)

#define CLOCK(v) (now + off[v])
#ifdef BACKDATED
#define FAST_OK(v) true
#else
#define FAST_OK(v) (fast + FAST_SLACK >= CLOCK(v))
#endif
#ifdef POSTDATED
#define SLOW_OK(v) true
#else
#define SLOW_OK(v) (slow <= CLOCK(v) + SLOW_SLACK)
#endif
#ifdef TRUSTING
#define SIGNS(v) (v == 0 || FAST_OK(v) && SLOW_OK(v))
#else
#define SIGNS(v) (FAST_OK(v) && SLOW_OK(v))
#endif
#define CERTIFIED (SIGNS(0) + SIGNS(1) + SIGNS(2) >= 2)
#ifdef PAST_LOCKS
#define FREE true
#else
#define FREE (!locked)
#endif

byte now = START, off[3], slow, fast, asked, expires;
bool stored, locked, gone;

inline see(present) {
	assert(!(present && gone));
	assert(present || gone || now + EARLY >= asked + TTL);
	gone = !present
}

active proctype arc() {
	byte v;
	atomic {
		for (v : 0 .. 2) {
			select(slow : 0 .. OFF);
			off[v] = slow
		}
		slow = 0
	}
end:
	do
	:: atomic { now < END -> now++ }
	:: atomic { gone -> now = START }
	:: atomic {
		select(slow : 0 .. LATEST);
		select(fast : 0 .. LATEST);
		if
		:: !CERTIFIED
		:: CERTIFIED && !asked -> asked = now; expires = fast + TTL; stored = true
		:: CERTIFIED && asked ->
			stored = stored && !(expires <= slow && FREE);
			if
			:: true
			:: !locked -> see(stored); locked = stored
			:: locked -> assert(stored); locked = false
			fi
		fi;
		slow = 0; fast = 0
	}
	:: atomic { asked -> see(stored) }
#ifdef READ_BY_CLOCK
	:: atomic { asked && (CLOCK(0) >= expires) + (CLOCK(1) >= expires) + (CLOCK(2) >= expires) >= 2 -> see(false) }
#endif
	od
}
