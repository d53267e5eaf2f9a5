/*
 * Reservations (internal/txn/reservation.go, internal/backup/reservation.go). Two runs of import --replace work on one app in
 * one arc, and either may be killed. Another app takes whatever room the arc grants. Holders notice what is stored at any later
 * moment, but before an ask is ripe. A write may land whenever it likes, since it is judged by its block.
 *
 * Must hold: a run that has removed something is never refused room; the app keeps its room while it is incomplete; no run
 * writes once a later one has begun; and holders store no more than one write past their capacity.
 *
 * NOT_COUNTED   reserved room does not count as stored
 * NO_RIPENING   a large ask is granted before holders could have noticed it
 * NO_FENCE      a run's writes do not check that the reservation is still its own
 * ANY_END       a run ends a reservation that another has taken over
 * RETAKES       a run that has been taken over, and has changed nothing, takes over again
 * END_ON_FAIL   a run that is refused ends the reservation which it found
 */

#define CAPACITY 5
#define FILE 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef NOT_COUNTED
#define COUNTED (others + junk + restored)
#else
#define COUNTED (others + MAX(junk + restored, MAX(level, asked)))
#endif

/* The app has junk, which a run deletes, and so many of the file's keys. */
byte others, junk, restored, level, asked, owner, latest;
bool isFull, noticed, incomplete;

inline release() { owner = 0; level = 0; asked = 0 }

/* One write passes for each look that holders take, which stands for the room that they keep spare. */
proctype holders() {
end:	do
	:: atomic { isFull = (COUNTED >= CAPACITY); noticed = true; asked = (isFull -> 0 : asked) }
	:: atomic { noticed && !isFull -> others++; noticed = false }
	:: atomic { others > 0 -> others-- }
	od
}

#ifdef NO_FENCE
#define MINE true
#else
#define MINE (owner == me)
#endif

proctype import(byte me) {
	bool made;
	atomic { made = (owner == 0); owner = me; latest = me };
	atomic {
#ifdef RETAKES
		owner = me;
#endif
		if
		:: owner != me -> goto stop
		:: owner == me && MAX(level, junk + restored) >= FILE -> level = FILE; goto write
		:: owner == me && MAX(level, junk + restored) < FILE && isFull -> goto refused
#ifdef NO_RIPENING
		:: owner == me && MAX(level, junk + restored) < FILE && !isFull -> level = FILE; goto write
#endif
		:: owner == me && MAX(level, junk + restored) < FILE && !isFull -> asked = FILE; noticed = false
		fi
	};
	atomic {
		noticed ->
		if
		:: owner != me -> goto stop
		:: owner == me && asked == 0 -> goto refused
		:: owner == me && asked > 0 -> level = asked; asked = 0
		fi
	};
write:	do
	:: atomic { MINE && junk > 0 -> assert(latest == me); junk--; incomplete = true }
	:: atomic { MINE && junk == 0 && restored < FILE -> assert(!isFull || restored < level); restored++ }
	:: atomic { junk == 0 && restored == FILE -> incomplete = false; break }
	:: atomic { MINE && restored == FILE && !incomplete -> restored--; incomplete = true } /* accounts go before they come back */
	:: goto stop
	od;
	atomic {
		if
#ifdef ANY_END
		:: release()
#endif
		:: owner == me -> release()
		:: else
		fi;
		goto stop
	};
refused:
	atomic {
		if
#ifdef END_ON_FAIL
		:: release()
#endif
		:: owner == me && made -> release()
		:: else
		fi
	};
stop:	skip
}

active proctype monitor() {
end:	atomic { others + junk + restored > CAPACITY + 1 || incomplete && level < FILE -> assert(false) }
}

init {
	atomic {
		if :: junk = 1 :: junk = FILE fi;
		run holders(); run import(1); run import(2)
	}
}
