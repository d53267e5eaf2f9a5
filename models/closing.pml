/*
 * A cohort of older rules closes (internal/safety: Serves; internal/placement: Decide; internal/store: format).
 *
 * Four voters, q = 3. One lies: it signs everything, among old peers and new ones at once. Any coordinator may lie too,
 * and so proposes any block to anyone. Each honest voter is upgraded at any moment, and so may hold a block or an
 * ending that is only signed, certified but uncommitted, or committed. The others go on under the old release.
 *
 * There are two terms of DEPTH blocks each, with a window of 1. The second opens on any certificate that is as high as
 * q timeouts report. A block is committed by the certificate on its child in the same term. pipeline.pml has wider windows.
 *
 * Must hold: no committed block is left out, be it a write or an ending of the old release; upgraded voters and
 * liars together certify only empty blocks and the closing ending; and no stored state keeps upgraded voters from
 * signing what an honest coordinator needs to end the epoch.
 *
 * FORGET_PROMISES  an upgraded voter starts with no certificate
 * DROP_UNCOMMITTED an upgraded voter lets a term open on the last committed block
 * SIGN_ENTRIES     an upgraded voter signs entries
 * ANY_ENDING       an upgraded voter signs other endings
 * GO_BACK          the old release opens an upgraded store
 * ONLY_THE_ENDING  an upgraded voter signs no empty block after an ending of the old release
 */

#define HONEST 3
#define DEPTH 2
#define BLOCKS (2 * DEPTH + 1)
#define ALL 7
#define TWO(set) ((set) == 3 || (set) >= 5)
#define ME (1 << _pid)

/* Block 0 is the epoch's start, the next DEPTH are the first term's, and the rest the second's. */
#define SECOND(b) ((b) > DEPTH)
#define PARENT(b) ((b) == DEPTH + 1 -> base : (b) - 1)
#define CERTIFIED(b) ((b) == 0 || TWO(votes[b]))
#define COMMITTED(b) ((b) < DEPTH && CERTIFIED((b) + 1))
#define FREE(b) (kind[b] == nothing || kind[b] == closing)

mtype = { nothing, write, handoff, closing };

mtype kind[BLOCKS];
/* ended is set for an ending and for the blocks after it. */
bool ended[BLOCKS];
byte votes[BLOCKS], high[HONEST], reported[HONEST];
byte base, timedOut, upgraded, everUpgraded;
/* late has, for each block, the voters that signed it after they had been upgraded. */
byte late[BLOCKS];

#ifdef SIGN_ENTRIES
#define NEW_SIGNS(b) (FREE(b) || kind[b] == write)
#else
#ifdef ANY_ENDING
#define NEW_SIGNS(b) (FREE(b) || kind[b] == handoff)
#else
#ifdef ONLY_THE_ENDING
#define NEW_SIGNS(b) (FREE(b) && kind[PARENT(b)] != handoff)
#else
#define NEW_SIGNS(b) FREE(b)
#endif
#endif
#endif

#define REPORTS(i, b) ((timedOut >> i & 1) && reported[i] <= (b))
#define HIGHEST(b) (REPORTS(0, b) + REPORTS(1, b) + REPORTS(2, b) >= 2)
#ifdef DROP_UNCOMMITTED
#define OPENS(i) (HIGHEST(base) || (upgraded >> i & 1) && HIGHEST(base + 1))
#else
#define OPENS(i) HIGHEST(base)
#endif

/* Whether voter i may sign block b now. Nothing but empty blocks follows an ending, in either release. */
#define SIGNS(i, b) (kind[b] != 0 && CERTIFIED(PARENT(b)) && (kind[b] == nothing || !ended[PARENT(b)]) && \
	(SECOND(b) -> OPENS(i) : !(timedOut >> i & 1)) && (!(upgraded >> i & 1) || NEW_SIGNS(b)))

inline vote(b) {
	d_step {
		SIGNS(_pid, b) && !(votes[b] & ME) && (!SECOND(b) || timedOut & ME);
		votes[b] = votes[b] | ME;
		late[b] = (FREE(b) -> 0 : late[b] | everUpgraded & ME);
		high[_pid] = (!SECOND(b) && b - 1 > high[_pid] -> b - 1 : high[_pid])
	}
}

active [HONEST] proctype voter() {
end:	do
	:: vote(1) :: vote(2) :: vote(3) :: vote(4)
	:: d_step { !(timedOut & ME); timedOut = timedOut | ME; reported[_pid] = high[_pid]; high[_pid] = 0 }
	:: d_step {
		!(upgraded & ME); upgraded = upgraded | ME; everUpgraded = everUpgraded | ME;
#ifdef FORGET_PROMISES
		high[_pid] = 0
#endif
	}
#ifdef GO_BACK
	:: d_step { upgraded & ME; upgraded = upgraded & ~ME }
#endif
	od
}

inline choose(b) {
	if
	:: kind[b] = nothing
	:: !ended[PARENT(b)] -> if :: kind[b] = write :: kind[b] = handoff :: kind[b] = closing fi
	fi;
	ended[b] = ended[PARENT(b)] || kind[b] == handoff || kind[b] == closing
}

inline propose(b) { atomic { kind[b] == 0 && CERTIFIED(b - 1); choose(b) } }

inline open(b) { atomic { kind[DEPTH + 1] == 0 && TWO(timedOut) && CERTIFIED(b); base = b; choose(DEPTH + 1) } }

active proctype coordinator() {
end:	do
	:: propose(1) :: propose(2) :: propose(4)
	:: open(0) :: open(1) :: open(2)
	od
}

/* What an honest coordinator proposes in the second term: the closing ending, unless there is an ending already. */
#define DUE(b) (kind[b] == (ended[PARENT(b)] -> nothing : closing) && CERTIFIED(PARENT(b)))
#define STUCK(b) (DUE(b) && !(SIGNS(0, b) && SIGNS(1, b) && SIGNS(2, b)))
#define LEFT_OUT(b) (COMMITTED(b) && base < b)

active proctype check() {
end:	if
	:: atomic { CERTIFIED(DEPTH + 1) && LEFT_OUT(1) -> assert(false) }
	:: atomic { TWO(late[1]) || TWO(late[2]) || TWO(late[3]) || TWO(late[4]) -> assert(false) }
	:: atomic { upgraded == ALL && kind[DEPTH + 1] != 0 && HIGHEST(base) && (STUCK(3) || STUCK(4)) -> assert(false) }
	fi
}
