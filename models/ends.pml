/*
 * An epoch's end, with blocks in flight (internal/safety: vote.go, read.go, restart.go; internal/replica/ending.go).
 *
 * Four voters, q = 3; the fourth lies and coordinates. One chain of HEIGHTS blocks: pipeline.pml covers
 * forks. Any one of them ends the epoch, and any other may write either of two keys. In a split each
 * key goes to a cohort of its own, and the two begin and write apart; a handoff is the case where they
 * act together. A vote names a certificate at most W below its block. A certificate on a vote that
 * names the ending, or a descendant, is the link from which the heirs begin. Voter 0 restarts once.
 *
 * Must hold: a link names only a committed ending; the heirs start with every write that the old cohort
 * commits; no read of the old cohort misses a write of an heir; and a voter that may have signed in
 * the next epoch before its restart does not skip the restart there.
 *
 * LINK_FROM_PARENT     a vote names the heirs once its block's parent has any, committed or not
 * EMPTY_ONCE_CERTIFIED blocks must be empty only after an ending that is certified
 * ANCESTORS_UNCHECKED  a voter judges the block that it signs, and not those in flight below it
 * START_FROM_NAMED     the heirs start from the block that the ending's proposal named, not its parent
 * READ_NAMES_END       a read may name the ending, or a descendant
 * READ_PAST_END        an ending above the named block does not stop a read
 * SUCCEED_AT_REPORTED  an epoch needs no restart if its start is at the highest certificate reported
 */

#define HONEST 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TWO(set) ((set) == 3 || (set) >= 5)
#define COMMITTED MAX(MAX(MIN(high[0], high[1]), MIN(high[0], high[2])), MIN(high[1], high[2]))
/* The blocks up to a height that write, as a set. */
#define WRITES_TO(h) (writes & ((1 << (h)) - 1))

/* The liar fixes which block ends the epoch, which ones write, and what each proposal names. */
byte ending, writes, names[HEIGHTS + 1];
byte votes[HEIGHTS + 1], last[HONEST], high[HONEST];
bool linked;
/* The heirs that have committed a write. */
byte written;
/* The read's key, the block that it names, who has signed, and whether it began after an heir's write. */
byte key, named, ballots;
bool begun, late;
bool restarted, signedNext;

#ifdef EMPTY_ONCE_CERTIFIED
#define MUST_BE_EMPTY(h) (names[h] >= ending)
#else
#define MUST_BE_EMPTY(h) (h > ending)
#endif
#define BREAKS(h) (MUST_BE_EMPTY(h) && writes >> (h - 1) & 1)
#ifdef ANCESTORS_UNCHECKED
#define VALID(h) (!BREAKS(h))
#else
#define BREAKS_BELOW(h, gap) (h > gap && h - gap > names[h] && BREAKS((h > gap -> h - gap : 1)))
#define VALID(h) (!BREAKS(h) && !BREAKS_BELOW(h, 1) && !BREAKS_BELOW(h, 2))
#endif
#ifdef LINK_FROM_PARENT
#define LINKS(h) (h > ending)
#else
#define LINKS(h) (names[h] >= ending)
#endif
#ifdef START_FROM_NAMED
#define START names[ending]
#else
#define START (ending - 1)
#endif
#ifdef READ_NAMES_END
#define MAY_READ(v) (named >= ending || high[v] < ending)
#else
#ifdef READ_PAST_END
#define MAY_READ(v) (named < ending)
#else
#define MAY_READ(v) (named < ending && high[v] < ending)
#endif
#endif
#ifdef SUCCEED_AT_REPORTED
#define SKIPS_RESTART(reported) (ending >= reported)
#else
#define SKIPS_RESTART(reported) (ending > reported)
#endif

#define CERTIFIED(h) (h == 0 || TWO(votes[h]))
#define VOTE(v, h) :: d_step { h <= HEIGHTS && h > last[v] && CERTIFIED(names[h]) && VALID(h); \
	last[v] = h; votes[h] = votes[h] | 1 << v; high[v] = MAX(high[v], names[h]); \
	linked = linked || CERTIFIED(h) && LINKS(h); \
	assert(!linked || COMMITTED >= ending && WRITES_TO(COMMITTED) == WRITES_TO(START)) }
#define BALLOT(v) :: d_step { begun && !(ballots >> v & 1) && named <= last[v] && CERTIFIED(named) && MAY_READ(v); \
	ballots = ballots | 1 << v; high[v] = MAX(high[v], named); assert(!(TWO(ballots) && late)) }
#define VOTER(v) VOTE(v, 1) VOTE(v, 2) VOTE(v, 3) VOTE(v, 4) VOTE(v, 5) BALLOT(v)

active proctype cohort() {
	byte h, gap;
	atomic {
		select (ending : 1 .. HEIGHTS - 1);
		select (writes : 0 .. (1 << HEIGHTS) - 1);
		writes = writes & ~(1 << (ending - 1));
		select (named : 0 .. HEIGHTS);
		select (key : 0 .. 1);
		for (h : 1 .. HEIGHTS) {
			select (gap : 1 .. W);
			names[h] = (h > gap -> h - gap : 0)
		}
		gap = 0
	};
	do
	VOTER(0) VOTER(1) VOTER(2)
	:: d_step { linked; written = written | 1; signedNext = signedNext || !restarted }
	:: d_step { linked; written = written | 2 }
	:: d_step { !begun; begun = true; late = written >> key & 1 }
	/* Its own disk may be old, so only the two other honest voters' answers count. */
	:: d_step { !restarted; restarted = true; assert(!(signedNext && SKIPS_RESTART(MAX(high[1], high[2])))) }
	od
}
