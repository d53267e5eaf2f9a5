/*
 * Two buyers at a till with one slot and two eggs (internal/txn/member_till.go).
 *
 * A buyer signs any order with any payment. The till's arc votes last, on the payer's yes, and applies its part at once, so
 * members.pml makes the payment all or nothing. The slot may expire or be given up. The owner may change the price across arcs.
 *
 * Must hold: the till has just what was taken, at the price that stood then; no egg is oversold; the slot has one holder.
 *
 * COUNT_AT_SIGNING  whether the slot is new is judged before the vote
 * NO_FLOOR          a draw need not stop at 0
 * REFILLS           a draw may be negative
 * ANY_SLOT          a buyer may write over another's
 * PAST_INTENT       the price is read past an intent
 */

#ifdef PAST_INTENT
#define SETTLED true
#else
#define SETTLED (coming == 0)
#endif
#ifdef NO_FLOOR
#define IN_STOCK true
#else
#define IN_STOCK (eggs >= draws)
#endif
#ifdef REFILLS
#define DRAWS true
#else
#define DRAWS (draws >= 0)
#endif
#ifdef ANY_SLOT
#define MAY_BOOK true
#else
#define MAY_BOOK (!books || holder == 0 || holder == me)
#endif
#define MAX0(n) (n > 0 -> n : 0)

byte price = 1, coming, holder, till, owed;
short eggs = 2;
bool decided;

active [2] proctype buyer() {
	bool books, wasFree;
	short draws, paid, units;
	byte me = _pid + 1;
end:
	do
	:: atomic {
			till < 6 ->
			select (paid : 0 .. 4); select (draws : 0 .. 3); draws--;
			if
			:: books = true
			:: books = false
			fi;
			wasFree = holder == 0
		}
		atomic {
#ifdef COUNT_AT_SIGNING
			units = draws + (books && wasFree);
#else
			units = draws + (books && holder == 0);
#endif
			if
			:: paid == units * price && SETTLED && IN_STOCK && DRAWS && MAY_BOOK ->
				owed = owed + (MAX0(draws) + (books && holder != me)) * (decided -> coming : price);
				till = till + paid; eggs = eggs - draws;
				assert(!books || holder == 0 || holder == me);
				holder = (books -> me : holder);
				assert(till == owed && eggs >= 0)
			:: else
			fi;
			books = false; wasFree = false; draws = 0; paid = 0; units = 0
		}
	od
}

active proctype world() {
end:
	do
	:: holder = 0
	:: atomic { coming == 0 && price == 1 -> coming = 2 }
	:: atomic { coming != 0 -> decided = true }
	:: atomic { decided -> price = coming; coming = 0; decided = false }
	od
}
