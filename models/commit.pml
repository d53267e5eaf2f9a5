/*
 * One request across two arcs (internal/txn: vote.go, memo.go, sweep.go, withdraw.go).
 *
 * Each arc is one state machine, since agreement orders its steps, and has a clock of its own.
 * Two clients send the request as two attempts, whose deadlines are 1 and 2. Anyone may send any
 * step at any time, as often as it likes, with any certified result so far as evidence: that
 * covers both schedules, dead clients and finishers.
 *
 * Must hold: no attempt is applied in one arc and dropped in the other, no arc applies the
 * request twice, and no attempt that got a no within its hour is ever applied. A read that sees
 * past an intent (view.go) shows what both arcs go on to do. Once one arc has withdrawn an attempt,
 * it is applied only if that arc had said yes to it.
 *
 * NO_IS_NOT_FINAL     a no does not raise the floor
 * FORGET_EARLY        an applied yes is forgotten after its hour, with no horizon
 * NO_MEMO             an applied request is not remembered against other attempts
 * HORIZON_PAST_INTENT a horizon ignores intents
 * READ_ON_OWN_YES     a read takes an intent as applied without the other arc's yes
 * WITHDRAW_ONE        a withdrawal names only the attempt with the earlier deadline
 * WITHDRAW_INTENT     a withdrawal takes back a yes
 */

#define DEADLINE(t) (t + 1)
/* The clock at which the hour after both deadlines is over. */
#define HOUR_OVER 4
#define OTHER (1 - _pid)
#define BIT(t) (1 << t)

mtype = { none, intent, committed };

byte clock[2] = 1;
/* Each arc's memo of the request id. */
mtype verdict[2] = none;
byte body[2], floor[2];
/* Certified results, as sets of attempts, and the highest horizon. */
byte yes[2], no[2], tooOld[2], horizon[2];
byte applied[2], dropped[2];
/* Attempts that a read has shown as applied, and as dropped, before their resolution. */
byte shown, unshown;
byte withdrawn;

#define HEARD_NO(t) ((no[OTHER] | tooOld[OTHER]) & BIT(t))
#define HEARD_YES(t) (yes[OTHER] & BIT(t))
#define BARRED(t) (clock[_pid] > DEADLINE(t) || DEADLINE(t) <= floor[_pid])

inline refuse(t) {
#ifndef NO_IS_NOT_FINAL
	floor[_pid] = (DEADLINE(t) > floor[_pid] -> DEADLINE(t) : floor[_pid]);
#endif
	no[_pid] = no[_pid] | BIT(t)
}

inline accept(t, how) { verdict[_pid] = how; body[_pid] = t; yes[_pid] = yes[_pid] | BIT(t) }

inline apply(t) {
	assert(applied[_pid] == 0);
	applied[_pid] = BIT(t);
	accept(t, committed)
}

inline vote(t) {
	if
	:: verdict[_pid] != none && body[_pid] == t
#ifndef NO_MEMO
	:: verdict[_pid] == committed && body[_pid] != t -> refuse(t)
#endif
	:: else ->
		if
		:: clock[_pid] >= HOUR_OVER -> tooOld[_pid] = tooOld[_pid] | BIT(t)
		:: clock[_pid] < HOUR_OVER && BARRED(t) -> no[_pid] = no[_pid] | BIT(t)
		:: !BARRED(t) ->
			if
			/* A failed check, an older lock, or another arc's no. */
			:: refuse(t)
			:: verdict[_pid] != intent -> accept(t, intent)
			:: verdict[_pid] != intent && HEARD_YES(t) -> apply(t)
			fi
		fi
	fi
}

inline resolve(t) {
	if
	:: verdict[_pid] == intent && body[_pid] == t ->
		if
		:: HEARD_YES(t) -> apply(t)
		:: HEARD_NO(t) ->
			dropped[_pid] = dropped[_pid] | BIT(t);
			verdict[_pid] = none;
			floor[_pid] = (DEADLINE(t) > floor[_pid] -> DEADLINE(t) : floor[_pid])
		:: else
		fi
	:: else
	fi
}

inline withdraw() {
	withdrawn = withdrawn | (BIT(0) | BIT(1)) & ~yes[_pid];
#ifdef WITHDRAW_INTENT
	verdict[_pid] = (verdict[_pid] == intent -> none : verdict[_pid]);
#endif
#ifdef WITHDRAW_ONE
	floor[_pid] = (floor[_pid] > DEADLINE(0) -> floor[_pid] : DEADLINE(0))
#else
	floor[_pid] = (verdict[_pid] == committed -> floor[_pid] : DEADLINE(1))
#endif
}

inline read() {
	if
#ifdef READ_ON_OWN_YES
	:: shown = shown | BIT(body[_pid])
#else
	:: HEARD_YES(body[_pid]) -> shown = shown | BIT(body[_pid])
#endif
	:: HEARD_NO(body[_pid]) -> unshown = unshown | BIT(body[_pid])
	:: skip
	fi
}

active [2] proctype arc() {
end:	do
	:: atomic { skip; vote(0) }
	:: atomic { skip; vote(1) }
	:: atomic { skip; resolve(0) }
	:: atomic { skip; resolve(1) }
	:: atomic { skip; withdraw() }
	:: atomic { verdict[_pid] == intent -> read() }
	:: d_step { clock[_pid] < HOUR_OVER; clock[_pid]++ }
#ifdef HORIZON_PAST_INTENT
	:: horizon[_pid] = clock[_pid] - 1
#else
	:: horizon[_pid] = (verdict[_pid] == intent && DEADLINE(body[_pid]) < clock[_pid] -> DEADLINE(body[_pid]) : clock[_pid]) - 1
#endif
	:: d_step {
#ifdef FORGET_EARLY
		verdict[_pid] == committed && clock[_pid] == HOUR_OVER;
#else
		verdict[_pid] == committed && clock[_pid] == HOUR_OVER && horizon[OTHER] >= DEADLINE(body[_pid]);
#endif
		verdict[_pid] = none; floor[_pid] = 0
	}
	od
}

active proctype check() {
end:	atomic { (applied[0] | applied[1] | shown) & (dropped[0] | dropped[1] | unshown | no[0] | no[1] | withdrawn) -> assert(false) }
}
