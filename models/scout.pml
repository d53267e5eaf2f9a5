/*
 * When a holder whose path lacks the anchor leaves its cohort: internal/node/locator_scout.go.
 *
 * Agreement is assumed: only the cohort in office commits. The holder's cohort is made up, or is true and was anchored
 * too late. Liars may show any receipt that was ever signed. Homes may once be restored, which puts an earlier epoch
 * back in office. There are no splits, no leftovers, and no leak of the anchor's own keys.
 */
#define LAST 3

byte office, held, doubted;
bool madeUp, whole, restored, sent, left;
/* The epochs that have committed any entry, and the scout's. */
bool anyReceipt[LAST + 1], freshReceipt[LAST + 1];

#ifdef OLD_RECEIPT
#define RECEIPT anyReceipt
#else
#define RECEIPT freshReceipt
#endif

#ifdef JUDGE_A_LATER_SEAT
#define JUDGED held
#else
#define JUDGED doubted
#endif

#ifdef DROP_WHOLE
#define KEEPS false
#else
#define KEEPS whole
#endif

init {
	byte shown;
	if
	:: madeUp = true; select(held : 1 .. LAST)
	:: skip
	fi;
	do
	:: office < LAST -> office++
	:: !madeUp && !restored && held < office -> held++
	:: !whole -> whole = true
	:: !restored -> restored = true; office = 0
	:: !sent && held > 0 -> sent = true; doubted = held
	:: anyReceipt[office] = true; freshReceipt[office] = sent
	:: sent ->
		select(shown : 0 .. LAST);
		/* In the holder's own epoch, only another cohort disproves it. */
		left = RECEIPT[shown] && held == JUDGED && (shown < held || shown == held && (madeUp || restored)) && !KEEPS;
		assert(!left || madeUp || restored); /* within the bound, a true holder keeps its seat and its votes */
		assert(!left || madeUp || !whole); /* beyond it, saved writes are still kept */
		if
		:: left -> break
		:: else
		fi
	od
}
