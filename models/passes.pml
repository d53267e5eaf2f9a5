/*
 * One member's passes, in the roster and in two groups (internal/txn/member_passes.go, internal/members/spares.go).
 *
 * Her spare is senior to her phone. A thief has the phone, and can make passes of his own. He and an officer send any list to any
 * place at any time. The spare takes over, one place after another. The owner grants the second group at any time, and reads the
 * roster's list before she writes. Each arc's agreement, and commit.pml, are assumed.
 *
 * Must hold: only an officer can shut the spare out; an officer gives nobody a right; and once the spare has taken over, no
 * other pass works anywhere, then or later.
 *
 * ANY_LIST        a pass may change its seniors
 * OFFICER_WRITES  an officer may send a list that is not empty
 * NO_CARRY        a new grant begins with the pass that the owner issued
 * NO_CHECK        the owner's grant does not check that the roster's list is as she read it
 * BLIND_SPARE     a senior pass writes back a list that it read earlier, with no check
 * GROUPS_FIRST    the spare reads which groups it has before it changes the roster's list
 */

#define SPARE 1
#define PHONE 2
#define THIEF 3
#define ROSTER 0
#define NEW 2

/* A list is two passes, the senior in its high bits. 0 is none. */
#define LIST(a, b) (a << 2 | b)
#define HAS(l, p) (l >> 2 == p || (l & 3) == p)

byte list[3] = LIST(SPARE, PHONE), seen, at, by, sent;
bool granted[3], changed, suspended, done, knowsNew;

inline send(place, pass, wanted) {
	if
#ifdef ANY_LIST
	:: granted[place] && HAS(list[place], pass) ->
#else
	:: granted[place] && (list[place] >> 2 == pass || (list[place] & 3) == pass && wanted >> 2 == list[place] >> 2) ->
#endif
		list[place] = wanted; changed = changed || place == ROSTER
	:: else
	fi
}

active proctype world() {
	atomic { granted[ROSTER] = true; granted[1] = true; run spare(); run owner(); run senior() }
end:
	do
	:: atomic {
		select (at : 0 .. 2); select (sent : 0 .. 15);
		if
		:: select (by : PHONE .. THIEF); send(at, by, sent)
#ifdef OFFICER_WRITES
		:: granted[at] ->
#else
		:: granted[at] && sent == 0 ->
#endif
			list[at] = sent; suspended = true; changed = changed || at == ROSTER;
			assert(!HAS(list[at], THIEF))
		:: skip
		fi;
		assert(!granted[at] || HAS(list[at], SPARE) || suspended);
		assert(!granted[at] || !done || !HAS(list[at], PHONE) && !HAS(list[at], THIEF));
		at = 0; by = 0; sent = 0
	}
	od
}

proctype spare() {
#ifdef GROUPS_FIRST
	knowsNew = granted[NEW];
	atomic { send(ROSTER, SPARE, LIST(SPARE, 0)) }
#else
	atomic { send(ROSTER, SPARE, LIST(SPARE, 0)) }
	knowsNew = granted[NEW];
#endif
	atomic { send(1, SPARE, LIST(SPARE, 0)) }
	if
	:: knowsNew -> atomic { send(NEW, SPARE, LIST(SPARE, 0)) }
	:: else
	fi;
	done = true
}

proctype owner() {
end:
	do
	:: atomic { seen = list[ROSTER]; changed = false }
		atomic {
			if
#ifdef NO_CHECK
			:: true ->
#else
			:: changed
			:: !changed ->
#endif
#ifdef NO_CARRY
				seen = LIST(PHONE, 0);
#endif
				granted[NEW] = true; list[NEW] = seen
			fi
		}
	od
}

/* A pass that is senior to both adds a spare of its own, which leaves these two places as it read them. */
proctype senior() {
	byte read;
	read = list[1];
	atomic {
		if
#ifdef BLIND_SPARE
		:: !suspended -> list[1] = read
#else
		:: list[1] == read -> list[1] = read
#endif
		:: else
		fi
	}
}
