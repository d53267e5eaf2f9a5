/*
 * Payments between two accounts, and a statement of each (internal/txn/member_history.go).
 *
 * A payer signs any birth and deadline. Each arc votes up to the deadline, by a clock of its own, and applies its half
 * at any later time. A history's tally follows the order of arrival. Each arc's agreement, and commit.pml, are assumed.
 *
 * Must hold: both halves have one date; no vote adds a payment to a period that ended over SLACK ago; and a statement,
 * which reads only a run of the history, has every payment of its period, and the balance that all earlier ones leave.
 *
 * BLOCK_TIME     a half is dated by the block that applies it
 * ANY_BIRTH      the payer's date is taken as it is
 * SEEK_BY_DATE   a statement begins at the last entry that is itself dated before the period
 * NO_DISORDER    it ends at the first entry that follows one dated after the period
 */

#define N 3
#define END 4
#define SLACK 1
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)

/* Payment k moves 1 << k, so a sum names its payments. Only arc 0's history is kept: the other's follows the same rules. */
byte clock[2], born[N], deadline[N], sent, voted[N], applied[N], date[2 * N];
byte length, which[N], netBefore[N], latestBefore[N], net, latest, disorder;
byte i, k, from, to, start, read, want;

#ifdef ANY_BIRTH
#define DATE(k) born[k]
#else
#define DATE(k) MIN(MAX(born[k], deadline[k] - SLACK), deadline[k])
#endif
#define AT(i) date[2 * which[i]]

inline apply(arc) {
	applied[k] = applied[k] | 1 << arc;
#ifdef BLOCK_TIME
	date[2 * k + arc] = clock[arc];
#else
	date[2 * k + arc] = DATE(k);
#endif
	assert(applied[k] != 3 || date[2 * k] == date[2 * k + 1]);
	if
	:: arc == 0 ->
		which[length] = k; netBefore[length] = net; latestBefore[length] = latest;
		net = net + (1 << k);
		disorder = MAX(disorder, latest - AT(length));
		latest = MAX(latest, AT(length));
		length++
	:: else
	fi
}

inline vote(arc) {
	voted[k] = voted[k] | 1 << arc;
	assert(DATE(k) + SLACK >= clock[arc])
}

inline statement() {
	start = 0;
	for (i : 0 .. length - 1) {
		if
#ifdef SEEK_BY_DATE
		:: AT(i) < from -> start = i
#else
		:: latestBefore[i] < from -> start = i
#endif
		:: else
		fi
	}
	read = netBefore[start]; want = 0; i = start;
	do
#ifdef NO_DISORDER
	:: i < length && latestBefore[i] < to ->
#else
	:: i < length && latestBefore[i] < to + disorder ->
#endif
		read = read + (AT(i) < to -> 1 << which[i] : 0); i++
	:: else -> break
	od;
	for (i : 0 .. length - 1) {
		want = want + (AT(i) < to -> 1 << which[i] : 0);
		assert(i >= start || AT(i) < from)
	}
	assert(read == want)
}

active proctype world() {
end:
	do
	:: atomic {
		if
		:: clock[0] < END -> clock[0]++
		:: clock[1] < END && sent == 1 -> clock[1]++
		:: sent < N ->
			select (i : 1 .. END); deadline[sent] = i;
			if
			:: born[sent] = 0
			:: born[sent] = END + 1
			fi;
			sent++
		:: sent > 0 ->
			select (k : 0 .. sent - 1);
			if
			:: !(voted[k] & 1) && clock[0] <= deadline[k] -> vote(0)
			:: !(voted[k] & 2) && clock[1] <= deadline[k] -> vote(1)
			:: voted[k] == 3 && !(applied[k] & 1) -> apply(0)
			:: voted[k] == 3 && !(applied[k] & 2) && k == 0 -> apply(1)
			:: else
			fi
		:: length == N -> select (from : 0 .. END); select (to : from .. END); statement()
		fi;
		i = 0; k = 0; from = 0; to = 0; start = 0; read = 0; want = 0
	}
	od
}
