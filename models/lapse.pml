/* Voters whose disks may be old: internal/node/recovery_lapse.go, and safety's Sighting.

   Four voters and a standby. Three or four voters saved a write, and the others may have its commit, with no saved
   certificate. Any holder may then reboot, and any that reboots may go back. Either one still knows of the write,
   or each that went back has a witness that shows it.
   A holder catches up with whatever it is shown. Nobody lies.
   The stewards may accept an outage, unless a disk has gone back unnoticed. */

#define VOTERS 4
#define ALL 5
bool voted[ALL], committed[ALL], seated[ALL], wentBack[ALL], unnoticed;

#ifdef SHOW_ONLY_VOTES
#define shows(m) voted[m]
#else
#define shows(m) (voted[m] || committed[m])
#endif
#ifdef F_SEATED
#define ENOUGH 1
#else
#define ENOUGH 2
#endif
#ifdef ONE_SOUND_VOTER
#define SOUND 1
#else
#define SOUND 2
#endif
#ifdef OUTAGE_EXCUSES_ALL
#define excused(m) true
#else
#define excused(m) (!wentBack[m] || sure >= SOUND)
#endif
#define stale(m) (seated[m] && !voted[m] && !committed[m])
#define knows(m) (voted[m] || committed[m])

init {
	byte i, v, sure;
	bool all;
	for (i : 0 .. ALL - 1) {
		if
		:: i < VOTERS -> voted[i] = true
		:: i >= 3 -> committed[i] = true
		:: i >= 3
		fi;
		if
		:: seated[i] = (i < VOTERS)
		:: skip
		:: voted[i] = false; committed[i] = false; unnoticed = true
		:: voted[i] = false; committed[i] = false; wentBack[i] = true
		fi
	}
end:	do
	:: !unnoticed || knows(0) || knows(1) || knows(2) || knows(3) || knows(4) -> atomic {
		select (v : 0 .. VOTERS - 1);
		sure = 0; all = true;
		for (i : 0 .. ALL - 1) {
			if
			:: sure = sure + (i != v && seated[i]); committed[v] = committed[v] || shows(i)
			:: i != v -> all = false
#ifdef NO_WAIT_FOR_STANDBYS
			:: i == VOTERS
#endif
			fi
		}
		seated[v] = seated[v] || all && (!wentBack[v] || sure >= SOUND) || sure >= ENOUGH;
		if
		:: !unnoticed && excused(v) -> seated[v] = true
		:: skip
		fi;
		assert(stale(0) + stale(1) + stale(2) + stale(3) < 3)
	}
	od
}
