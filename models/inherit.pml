/*
 * How newcomers that lag get into the epoch that seats them (internal/placement/pins.go, internal/handoff/panel.go,
 * internal/node: storage_bequest.go, arcs_reconcile.go). handoff.pml has the ending itself.
 *
 * Both cohorts have q = 3 and one liar, which helps nobody and vouches for a false state. So only two honest old voters
 * need have signed the ending, and all three honest newcomers must get in. Anyone may restart, and keeps only its disk.
 * There are two guards: the log is pinned for a ready peer, and the old voters vouch for the next epoch's first
 * state. Either may be out of action. Copies need f + 1 vouchers, so those two old voters are just enough.
 *
 * Must hold: no honest newcomer holds a false state, and until the next cohort has committed a block, each has a way in.
 *
 * READY_WHEN_PRUNED  a peer counts as ready though the blocks that it lacks are gone
 * NO_PIN             blocks that a ready peer lacks are pruned
 * NO_BEQUEST         a voter vouches for nothing that it has released
 * HEIR_IN_MEMORY     a restart forgets who the next voters are
 * DROP_VERIFIED      a verified copy of the old epoch is cancelled for one of the new
 * LET_GO_EARLY       released data is deleted once one newcomer holds it
 * VOUCH_ANY_RELEASE  released data is taken for the first state, whatever has been written to it since
 * POOL_PANELS        the two cohorts' signatures are added up
 */
#define OLD 2
#define NEW 3

mtype = { pins, vouching, lagging, installing, level, copying, holder, deceived, first, changed, deleted };

mtype failed;
mtype state[NEW] = lagging, data[OLD] = first;
bool ready[NEW], ended, begun, started;
/* pruned means that the blocks which a lagging peer needs are gone. A level one needs only the last, which always stay. */
bool pruned[OLD], knowsHeir[OLD] = true;

#define ALL(test) (test(0) && test(1) && test(2))
#define ANY(test) (test(0) || test(1) || test(2))
#define READY(i) ready[i]
#define HOLDS(i) (state[i] == holder)
#define PINS(i) (ready[i] && state[i] == lagging)
#define SUPPLIES(v, i) (knowsHeir[v] && data[v] != deleted && (state[i] == level || state[i] == lagging && !pruned[v]))
#define REPLAYS(i) (SUPPLIES(0, i) || SUPPLIES(1, i))

#ifdef NO_BEQUEST
#define VOUCHES(v) false
#else
#define VOUCHES(v) (failed != vouching && knowsHeir[v] && data[v] == first)
#endif
#define TRUE_COPY (VOUCHES(0) && VOUCHES(1) || HOLDS(0) + HOLDS(1) + HOLDS(2) > 1)

#ifdef VOUCH_ANY_RELEASE
#define OLD_FALSE (1 + (data[0] == changed) + (data[1] == changed))
#else
#define OLD_FALSE 1
#endif
#define NEW_FALSE 1
#ifdef POOL_PANELS
#define FALSE_COPY (OLD_FALSE + NEW_FALSE > 1)
#else
#define FALSE_COPY (OLD_FALSE > 1 || NEW_FALSE > 1)
#endif

#define WAY_IN(i) (HOLDS(i) || REPLAYS(i) || TRUE_COPY || state[i] == installing)
#define DECEIVED(i) (state[i] == deceived)

active [OLD] proctype old() {
	byte me = _pid;
	started;
end:	do
#ifdef NO_PIN
	:: d_step { !ended; pruned[me] = true }
#else
	:: d_step { !ended && (failed == pins || !ANY(PINS)); pruned[me] = true }
#endif
#ifdef HEIR_IN_MEMORY
	:: d_step { ended; knowsHeir[me] = false }
#endif
	/* It follows the next epoch's blocks as a learner, and then gives the arc up. */
	:: d_step { begun && data[me] == first; data[me] = changed }
#ifdef LET_GO_EARLY
	:: d_step { ANY(HOLDS); data[me] = deleted }
#else
	:: d_step { begun; data[me] = deleted }
#endif
	od
}

active [NEW] proctype newcomer() {
	byte me = _pid - OLD;
	started;
end:	do
#ifdef READY_WHEN_PRUNED
	:: d_step { !ended && (state[me] == lagging || state[me] == level); ready[me] = true }
#else
	:: d_step { !ended && SUPPLIES(0, me) && SUPPLIES(1, me); ready[me] = true }
#endif
	:: d_step { state[me] == lagging && REPLAYS(me); state[me] = level }
	/* The liar and a third honest voter can have it copy the old epoch again, whatever these two keep. */
	:: d_step { state[me] == lagging && !ended; state[me] = installing }
	:: d_step { state[me] == installing; state[me] = level }
#ifdef DROP_VERIFIED
	:: d_step { state[me] == installing && ended; state[me] = copying }
#endif
	:: d_step { ended && (state[me] == level && REPLAYS(me) || state[me] != installing && TRUE_COPY); state[me] = holder }
	:: d_step { ended && (state[me] == lagging || state[me] == copying) && FALSE_COPY; state[me] = deceived }
	/* Its disk is wiped. */
	:: d_step { begun && me == 0; state[me] = copying }
	od
}

active proctype check() {
	atomic { if :: failed = pins :: failed = vouching fi; started = true }
end:	do
	:: d_step { ALL(READY); ended = true }
	:: d_step { ALL(HOLDS); begun = true }
	:: atomic { ANY(DECEIVED) -> assert(false) }
	:: atomic { ended && !begun && !ALL(WAY_IN) -> assert(false) }
	od
}
