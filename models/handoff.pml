/*
 * One handoff to four newcomers (internal/replica/ending.go, internal/node: holding.go, reconcile.go,
 * succession.go, leftovers.go).
 *
 * Both cohorts have q = 3, and one liar each, which signs everything and helps nobody. The three
 * honest old voters all leave, and their disks are deleted. Anyone may lose power.
 * A newcomer gets in by replaying the old epoch's last blocks on its copy, or by a fresh copy
 * from an honest holder of the new epoch. It cannot go back to replaying once it has begun one.
 *
 * Must hold: no old voter signs a read once the new cohort has a write, and once the epoch has
 * ended some honest newcomer always holds the new one or can replay into it.
 *
 * READ_PAST_END     an old voter signs reads while it knows the last block to be certified
 * READY_BEFORE_SYNC a newcomer says that it is ready before its copy is on the disk
 * LEAVE_AT_END      an old voter leaves once the epoch has ended, not once the next has committed
 * GIVE_UP_REPLAY    a newcomer begins a fresh copy with no sign that anyone holds the new epoch
 */

#define HONEST 3
#define TWO(set) (set == 3 || set >= 5)
#define ALL 7
#define ME (1 << me)
#define ENDED TWO(votedChild)
#define BEGUN TWO(votedFirst)

mtype = { absent, learner, copying, holder };

/* Sets of old voters. One that votes for the last block's child knows that block as certified. */
byte votedLast, votedChild, ended, gone;
/* Sets of newcomers. */
byte ready, votedFirst, holders;
mtype state[HONEST] = absent, disk[HONEST] = absent;

/* Those that would sign a read of the old epoch's state. */
#ifdef READ_PAST_END
#define OLD_READERS (ALL & ~ended)
#else
#define OLD_READERS (ALL & ~ended & ~votedChild)
#endif

/* A holder's archive serves no newcomer here, as if each had copied from another height. */
#define BLOCKS_SERVED ((votedLast & ~gone) != 0)
#define DURABLE_HOLDER (disk[0] == holder || disk[1] == holder || disk[2] == holder)
#define WAY_IN(i) (disk[i] == holder || disk[i] == learner && state[i] != copying && BLOCKS_SERVED)

active [HONEST] proctype old() {
	byte me = _pid;
end:	do
	:: d_step { ready == ALL && !ENDED && !(votedLast & ME); votedLast = votedLast | ME }
	:: d_step { TWO(votedLast) && !((ended | votedChild) & ME); votedLast = votedLast | ME; votedChild = votedChild | ME }
	:: d_step { ENDED && !(ended & ME); ended = ended | ME }
	/* The move into the next epoch is one write, not synced, so a power cut may undo it. */
	:: d_step { ended & ME && !(gone & ME); ended = ended & ~ME }
#ifdef LEAVE_AT_END
	:: d_step { ended & ME; gone = gone | ME }
#else
	:: d_step { ended & ME && BEGUN; gone = gone | ME }
#endif
	od
}

active [HONEST] proctype newcomer() {
	byte me = _pid - HONEST;
end:	do
	:: d_step { state[me] == absent && !ENDED; state[me] = learner }
#ifdef READY_BEFORE_SYNC
	:: d_step { state[me] == learner; ready = ready | ME }
#else
	:: d_step { state[me] == learner; disk[me] = learner; ready = ready | ME }
#endif
	:: d_step { state[me] == learner && ENDED && BLOCKS_SERVED; state[me] = holder; holders = holders | ME }
	/* More than f claim to hold it, so one honest voter does, and has had seconds to sync that. */
#ifdef GIVE_UP_REPLAY
	:: d_step { (state[me] == learner || state[me] == absent) && ENDED; state[me] = copying }
#else
	:: d_step { (state[me] == learner || state[me] == absent) && DURABLE_HOLDER; state[me] = copying }
#endif
	:: d_step { state[me] == copying && holders != 0; state[me] = holder; holders = holders | ME }
	:: d_step { state[me] == holder; disk[me] = holder; votedFirst = votedFirst | ME }
	:: d_step { disk[me] = state[me] }
	:: d_step { state[me] = disk[me]; holders = (disk[me] == holder -> holders : holders & ~ME) }
	od
}

active proctype check() {
end:	if
	:: atomic { BEGUN && TWO(OLD_READERS) -> assert(false) }
	:: atomic { ENDED && !WAY_IN(0) && !WAY_IN(1) && !WAY_IN(2) && holders == 0 -> assert(false) }
	fi
}
