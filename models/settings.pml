/* A checkpoint raises a ring's number of standbys: merge in internal/identity, and CheckEnding in internal/placement.

   Four voters, of which the last lies or is absent. Each honest one takes the checkpoint when it will, or never, as when a
   change of council has missed it. It may then take a later one that missed the raise. Any coordinator proposes an ending
   with any number of places. Who votes next does not depend on that number, so seats.pml covers it.

   Must hold: no ending has more places than the stewards allowed, or fewer than the cohort has filled. And the honest voters
   can agree on one by themselves, unless more than f have the checkpoint, whose word then spreads it.

   OWN_ALONE   a voter signs only for its own number
   ANY_SMALLER a voter signs for any number from the charter's up to its own
   ANY_LARGER  a voter signs for any number from its own up
   LAST_WINS   the newest checkpoint's number counts */

#define HONEST 3
#define CHARTER 1
#define RAISED 3

byte own[HONEST] = CHARTER, filled = CHARTER, allowed = CHARTER;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#ifdef OWN_ALONE
#define least(v) own[v]
#else
#ifdef ANY_SMALLER
#define least(v) CHARTER
#else
#define least(v) MIN(own[v], MAX(CHARTER, filled))
#endif
#endif
#ifdef ANY_LARGER
#define signs(v, places) (least(v) <= (places))
#else
#define signs(v, places) (least(v) <= (places) && (places) <= own[v])
#endif
#define signers(places) (signs(0, places) + signs(1, places) + signs(2, places))
#define RAISERS ((own[0] == RAISED) + (own[1] == RAISED) + (own[2] == RAISED))

init {
	byte v, places;
end:	do
	:: atomic {
		select (v : 0 .. HONEST - 1);
		select (places : 0 .. RAISED + 1);
		if
		:: allowed = RAISED
		:: own[v] = allowed
#ifdef LAST_WINS
		:: own[v] = CHARTER
#endif
		:: signers(places) >= 2 ->
			assert(filled <= places && places <= allowed);
			select (filled : 0 .. places)
		fi;
		assert(signers(CHARTER) == HONEST || RAISERS >= 2);
		v = 0; places = 0
	}
	od
}
