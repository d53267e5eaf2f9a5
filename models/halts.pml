/* Survivors that forget their halt: Settled, in internal/revival/roll.go.

   Of 4 to 7 voters, a majority has halted for a recovery. Just half are one if they have the last seat. Any voter may
   then reboot, and any that reboots may go back to before its halt, but one still knows of it. The checkpoint reaches
   nobody, and nobody lies. Must hold: no super-majority is seated. */

#define MOST 7
#define QUORUM (2 * n / 3 + 1)
byte n;
bool halted[MOST], seated[MOST];

#define isMajority(count, last) (2 * count > n || 2 * count == n && last)
#ifdef F_PLUS_ONE
#define VOUCHED (2 * sure >= QUORUM)
#else
#ifdef ANY_HALF
#define VOUCHED (2 * sure >= n)
#else
#define VOUCHED isMajority(sure, seated[n - 1])
#endif
#endif

init {
	byte i, v, sure, knowing;
	select (n : 4 .. MOST);
	for (i : 0 .. n - 1) {
		if
		:: halted[i] = true; knowing++
		:: seated[i] = true
		fi
	}
end:	isMajority(knowing, halted[n - 1]);
	do
	:: atomic {
		select (v : 0 .. n - 1);
		sure = 0;
		for (i : 0 .. n - 1) { sure = sure + seated[i] }
		assert(sure < QUORUM);
		if
		:: seated[v] = false
		:: halted[v] && knowing > 1 -> halted[v] = false; knowing--
		:: !halted[v] && VOUCHED -> seated[v] = true
#ifdef HALTED_MEMBERS_COUNT
		/* Every member has shown how far its copy goes, which a halted one does too. */
		:: !halted[v] -> seated[v] = true
#endif
		fi;
		v = 0; sure = 0
	}
	od
}
