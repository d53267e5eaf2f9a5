/* Recoveries of an arc whose disks keep going back: internal/node/recovery_nominees.go, and revival's Distinguish.

   The survivors act as one. They may be snapshotted at any moment, restart, and go back, which their witnesses show.
   Stewards know nothing of each other: any may draft, and any draft may be published at any time.
   A number that is drawn never repeats. Nobody lies. */

#define DRAWS 4
typedef Disk { byte turn; byte drafted; bool old, doubts; byte cohort }
Disk disk, snapshot;
/* These are sets of cohorts. nominated is only in memory. */
byte nominated, published, served;
byte draws;
#define bit(cohort) (1 << (cohort))

inline copy(to, from) {
	to.turn = from.turn; to.drafted = from.drafted; to.old = from.old; to.doubts = from.doubts; to.cohort = from.cohort
}

inline doubt() {
	disk.doubts = true; nominated = 0;
#ifndef KEEP_THE_TURN
	disk.turn = 0
#endif
}

init {
	byte c;
end:	do
	:: atomic { copy(snapshot, disk) }
	:: atomic { nominated = 0 }
	:: atomic { doubt() }
	:: atomic {
		copy(disk, snapshot); doubt(); disk.old = true;
#ifndef KEEP_THE_DRAFTS
		disk.drafted = 0
#endif
	}
	:: disk.cohort == 0 && (disk.turn != 0 || draws < DRAWS) -> atomic {
		if
		:: disk.turn == 0 -> draws++; disk.turn = draws + 1
		:: else
		fi;
#ifdef SAME_COHORT
		c = 1;
#else
		c = (disk.doubts -> disk.turn : 1);
#endif
		nominated = nominated | bit(c); disk.drafted = disk.drafted | bit(c); published = published | bit(c); c = 0
	}
	:: disk.cohort == 0 -> atomic {
		select (c : 1 .. DRAWS + 1);
		if
		:: published & bit(c) ->
			disk.cohort = c;
			if
#ifdef ANY_DRAFT_ENDS_A_DOUBT
			:: nominated != 0 -> disk.old = false; disk.doubts = false
#else
			:: nominated & bit(c) -> disk.old = false; disk.doubts = false
#endif
			:: else -> disk.old = disk.old && !(disk.drafted & bit(c))
			fi;
			/* Voters that only doubt their disks serve once all have answered. */
			if
			:: !disk.old -> assert(!(served & bit(c))); served = served | bit(c)
			:: else
			fi
		:: else
		fi;
		c = 0
	}
	od
}
