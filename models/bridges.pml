/*
 * Bridges: f + 1 voters of a trusted cohort sign for a later one. The rules, and the lineage's own, are those of
 * internal/lineage (journal/bridges-model.md).
 *
 *     OLD --> MID --> LEFT            FAKE, made up, claims the left half
 *                 \-> RIGHT           ROGUE, made up, claims the right half and a later generation
 *
 * Cohorts have four voters. MID and LEFT each have one liar, not the same, and a lying standby. RIGHT is captured, and
 * OLD's keys have leaked. The charter's anchor is OLD, and a checkpoint's is MID.
 * One honest signature thus completes a bridge or a skip. So one honest peer, a voter of every cohort, stands for all:
 * at any step it gives way to a fresh one that knows only the charter, and what it has signed stays signed.
 *
 * Must hold: whoever has the checkpoint does not trust FAKE, by any mix of bridges and lineages, whatever it believed
 * before. Nobody trusts a generation that no steward began.
 *
 * ONLY_F            f signatures make a bridge
 * COUNT_STANDBYS    a standby's signature counts
 * POOL_SIGNERS      voters of any trusted cohorts are counted together
 * UNNAMED_START     the signature names only the far end
 * SIGN_OFF_PATH     a voter signs for any later cohort that it trusts, whether or not its proof passes through the start
 * JOIN_UNTRACED     a peer votes in a cohort that a bridge proved, without tracing it to its own last seat
 * JOIN_EARLIER      or in one that is earlier than its last seat, as after a checkpoint has shown that seat to be made up
 * ANY_ARC           a bridge may lead out of its start's arc
 * ANY_GENERATION    or into another generation
 * KEEP_BY_EPOCH     a checkpoint retires only the cohorts of earlier epochs than its anchor
 * NO_BRIDGE_IS_MADE is no mistake: it claims that no client ever reaches LEFT by a bridge, to show that one does
 */

#define OLD 0
#define MID 1
#define LEFT 2
#define RIGHT 3
#define FAKE 4
#define ROGUE 5
#define COHORTS 6
#define PEER 0
#define CLIENT 1

#define BIT(c) (1 << (c))
#define BRIDGED BIT(COHORTS)
#define EPOCH(c) (c <= LEFT -> c : (c == RIGHT -> 2 : 3))
#define COVERS(a, b) (a <= MID || a % 2 == b % 2)
#define LIARS_HOLD(c) (c != MID && c != LEFT)
#define PROOF(who, c) proof[(who) * COHORTS + (c)]

#define MAY_FOLLOW(a, b) (EPOCH(a) < EPOCH(b) && COVERS(a, b) && b != ROGUE)
#define HANDS_OVER(a, b) (LIARS_HOLD(a) || a == MID && (b == LEFT || b == RIGHT))

#if defined(ANY_ARC)
#define MAY_BRIDGE(a, b) (EPOCH(a) < EPOCH(b) && b != ROGUE)
#elif defined(ANY_GENERATION)
#define MAY_BRIDGE(a, b) (EPOCH(a) < EPOCH(b) && COVERS(a, b))
#else
#define MAY_BRIDGE(a, b) MAY_FOLLOW(a, b)
#endif

#ifdef ONLY_F
#define NEEDED 1
#else
#define NEEDED 2
#endif

#if defined(COUNT_STANDBYS)
#define OTHER_LIARS(who) 1
#elif defined(POOL_SIGNERS)
#define OTHER_LIARS(who) (PROOF(who, MID) && PROOF(who, LEFT))
#else
#define OTHER_LIARS(who) 0
#endif

#ifdef UNNAMED_START
#define HONEST_PART(a, b) (parts[b] != 0)
#else
#define HONEST_PART(a, b) ((parts[b] & BIT(a)) != 0)
#endif
#define SIGNATURES(who, a, b) (LIARS_HOLD(a) -> 4 : 1 + OTHER_LIARS(who) + HONEST_PART(a, b))

#ifdef SIGN_OFF_PATH
#define MAY_SIGN(a, b) PROOF(PEER, b)
#else
#define MAY_SIGN(a, b) (PROOF(PEER, b) & BIT(a))
#endif

/* The checkpoint ends the duty to trace a cohort to a seat in OLD. */
#define TRACED(c) (seats == 0 || last == OLD && informed[PEER] || PROOF(PEER, c) & BIT(last))
#ifdef JOIN_UNTRACED
#define MAY_JOIN(c) (TRACED(c) || PROOF(PEER, c) & BRIDGED)
#else
#define MAY_JOIN(c) TRACED(c)
#endif

#ifdef JOIN_EARLIER
#define MAY_SIT(c) (EPOCH(c) < EPOCH(last) || MAY_JOIN(c))
#else
#define MAY_SIT(c) ((seats == 0 || EPOCH(last) < EPOCH(c)) && MAY_JOIN(c))
#endif

#ifdef KEEP_BY_EPOCH
#define SURVIVES(who, c) (c != OLD)
#else
#define SURVIVES(who, c) (PROOF(who, c) & BIT(MID))
#endif

/* The cohorts that someone's proof of a cohort passes through, or 0 if it has none. */
byte proof[2 * COHORTS];
bool informed[2];
/* For each cohort, the earlier ones from which an honest voter has signed a bridge to it, or in which one of its honest signers also signed. */
byte parts[COHORTS], skips[COHORTS];
/* The cohorts that the present peer has voted in. */
byte seats, last;

active proctype world() {
	byte who, a, b;
	d_step { PROOF(PEER, OLD) = BIT(OLD); PROOF(CLIENT, OLD) = BIT(OLD) }
	do
	:: atomic {
		select (who : 0 .. 1);
		select (a : 0 .. 5);
		select (b : 0 .. 5);
		if
		:: PROOF(who, a) && !PROOF(who, b) && MAY_FOLLOW(a, b) && (HANDS_OVER(a, b) || skips[b] & BIT(a)) ->
			PROOF(who, b) = PROOF(who, a) | BIT(b)
		:: PROOF(who, a) && !PROOF(who, b) && MAY_BRIDGE(a, b) && SIGNATURES(who, a, b) >= NEEDED ->
			PROOF(who, b) = PROOF(who, a) | BIT(b);
#if defined(JOIN_UNTRACED) || defined(NO_BRIDGE_IS_MADE)
			PROOF(who, b) = PROOF(who, b) | BRIDGED
#endif
		:: a <= LEFT && EPOCH(a) < EPOCH(b) && MAY_SIGN(a, b) ->
#ifndef UNNAMED_START
			/* Liars need no honest part where they hold the keys, so the search leaves it out. */
			parts[b] = parts[b] | (LIARS_HOLD(a) -> 0 : BIT(a))
#else
			parts[b] = parts[b] | BIT(a)
#endif
		:: PROOF(PEER, b) && MAY_SIT(b) ->
			skips[b] = skips[b] | seats & (BIT(MID) | BIT(LEFT));
			skips[FAKE] = skips[FAKE] | (seats & BIT(FAKE) -> BIT(b) : 0);
			seats = seats | BIT(b);
			last = b
		:: !informed[who] -> d_step {
			for (a : 0 .. COHORTS - 1) { PROOF(who, a) = (SURVIVES(who, a) -> PROOF(who, a) : 0) };
			informed[who] = true;
			PROOF(who, MID) = BIT(MID)
		}
		:: d_step {
			for (a : 0 .. COHORTS - 1) { PROOF(PEER, a) = 0 };
			PROOF(PEER, OLD) = BIT(OLD);
			informed[PEER] = false; seats = 0; last = 0
		}
		fi;
		assert(!(informed[who] && PROOF(who, FAKE)) && !PROOF(who, ROGUE));
#ifdef NO_BRIDGE_IS_MADE
		assert(PROOF(CLIENT, LEFT) != (BRIDGED | BIT(MID) | BIT(LEFT)));
#endif
		who = 0; a = 0; b = 0
	}
	od
}
