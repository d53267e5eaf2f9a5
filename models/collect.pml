/*
 * A read of two arcs that takes no lock (internal/client/collect.go).
 *
 * Each arc has one key. Up to WRITES transactions put, add to or delete one key or both. One of both
 * places an intent in each arc, takes effect with the second yes, and is then resolved in each arc in
 * its own time. Adds share a key, and may be applied out of order. A look at one arc is one step, as
 * heights.pml shows: it waits for an undecided intent, and sees past a decided one.
 *
 * The reader looks at both arcs in rounds, in either order, for as long as it likes.
 *
 * Must hold: its answer is what the two keys held at one instant after it began.
 *
 * NO_MARK        two absences count as no change
 * IGNORE_INTENT  a look takes no notice of intents
 * OVERLAP        an arc's next look need not wait for the round to end
 * LAST_OF_BUSY   the one arc that keeps changing is taken at its last look, not the one before
 * TWO_ROUNDS     the other arc need only have been the same twice
 */

#define WRITES 3
/* A key holds 0 if it is absent, and otherwise the set of the transactions that made its value. */
#define PUT 1
#define ADD 2
#define DELETE 3
#define AFTER(value, op, t) (op == PUT -> 1 << t : (op == ADD -> value | 1 << t : 0))
#define MAX(a, b) (a > b -> a : b)

byte value[2], version[2], deletions[2], stamps[2], writes;
/* The transaction across arcs: its number, its ops, the versions that its intents reserved, and its yeses. */
byte across, op[2], intent[2], yeses;
/* What the keys hold by the transactions that have taken effect, and each pair since the read began. */
byte truth[2], past[WRITES + 1], instants;

inline note() {
	if
	:: instants > 0 -> past[instants] = truth[0] << 4 | truth[1]; instants++
	:: else
	fi
}

inline store(a, kind, t, stamp) {
	deletions[a] = deletions[a] + (kind == DELETE && value[a] != 0);
	value[a] = AFTER(value[a], kind, t);
	version[a] = (kind == DELETE -> 0 : MAX(version[a], stamp))
}

inline alone(a, kind) {
	d_step {
		writes < WRITES && (intent[a] == 0 || kind == ADD && op[a] == ADD);
		stamps[a]++;
		store(a, kind, writes, stamps[a]);
		truth[a] = AFTER(truth[a], kind, writes);
		writes++;
		note()
	}
}

active [2] proctype arc() {
end:	do
	:: alone(_pid, PUT)
	:: alone(_pid, ADD)
	:: alone(_pid, DELETE)
	:: atomic {
		writes < WRITES && op[0] + op[1] == 0;
		across = writes; writes++; yeses = 0;
		if
		:: op[0] = ADD; op[1] = ADD
		:: op[_pid] = PUT; op[1 - _pid] = DELETE
		:: op[0] = DELETE; op[1] = DELETE
		fi
	}
	:: d_step {
		op[_pid] != 0 && intent[_pid] == 0;
		stamps[_pid]++; intent[_pid] = stamps[_pid]; yeses++;
		if
		:: yeses == 2 -> truth[0] = AFTER(truth[0], op[0], across); truth[1] = AFTER(truth[1], op[1], across); note()
		:: else
		fi
	}
	/* The other arc says no. */
	:: d_step { intent[_pid] != 0 && yeses == 1; intent[_pid] = 0; op[0] = 0; op[1] = 0 }
	:: d_step { intent[_pid] != 0 && yeses == 2; store(_pid, op[_pid], across, intent[_pid]); intent[_pid] = 0; op[_pid] = 0 }
	od
}

/* The reader's last look at each arc, the value before that, and how many looks in a row showed no change. A mark of 0 is none. */
byte last[2], lastVersion[2], mark[2], before[2], steady[2];
bool seen[2], looked[2];

#ifdef IGNORE_INTENT
#define PENDING(a) false
#else
#define PENDING(a) (intent[a] != 0)
#endif
#define WANTS_MARK(a) (seen[a] && last[a] == 0)

inline look(a) {
	d_step {
#ifndef OVERLAP
		!looked[a] &&
#endif
		(!PENDING(a) || yeses == 2 && !WANTS_MARK(a));
		got = (PENDING(a) -> AFTER(value[a], op[a], across) : value[a]);
		gotVersion = (got == 0 -> 0 : (PENDING(a) -> MAX(version[a], intent[a]) : version[a]));
		gotMark = (WANTS_MARK(a) -> deletions[a] + 1 : 0);
		same = seen[a] && gotVersion == lastVersion[a];
#ifndef NO_MARK
		same = same && (got != 0 || gotMark == mark[a]);
#endif
		steady[a] = (same -> (steady[a] == 0 -> 1 : 2) : 0);
		before[a] = last[a]; last[a] = got; lastVersion[a] = gotVersion; mark[a] = gotMark;
		seen[a] = true; looked[a] = true;
		got = 0; gotVersion = 0; gotMark = 0; same = false
	}
}

inline answer(x, y) {
	for (i : 0 .. instants - 1) { same = same || past[i] == (x << 4 | y) }
	assert(same);
	same = false; i = 0; got = 0
}

#ifdef LAST_OF_BUSY
#define BUSY(a) last[a]
#else
#define BUSY(a) (looked[a] -> before[a] : last[a])
#endif
#ifdef TWO_ROUNDS
#define SPANS(a) (looked[a] && steady[a] >= 1)
#else
#define SPANS(a) (looked[a] && steady[a] >= 2)
#endif

active proctype reader() {
	byte got, gotVersion, gotMark, i;
	bool same;
	d_step { past[0] = truth[0] << 4 | truth[1]; instants = 1 }
end:	do
	:: look(0)
	:: look(1)
	:: d_step { looked[0] && looked[1]; looked[0] = false; looked[1] = false }
	:: d_step { looked[0] && looked[1] && steady[0] > 0 && steady[1] > 0; answer(last[0], last[1]) }
	:: d_step { SPANS(0); got = BUSY(1); answer(last[0], got) }
	:: d_step { SPANS(1); got = BUSY(0); answer(got, last[1]) }
	od
}
