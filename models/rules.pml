/* When an arc's rules rise: nextRules and describe in internal/placement/view.go, and establish in decide.go.

   Four voters that have the new rules, of which the last lies, and one standby. It may be upgraded at any time, or never, and
   each honest voter learns of that when it will. Any three reports, old or new, end an epoch. A member that lacks its cohort's
   rules shows no copy, so voters that doubt their disks (lapse.pml) would wait for it until it is upgraded. */

#define HONEST 3
#define QUORUM 3
/* What a report says, as bits. */
#define RAISE 1
#define UNWILLING 2

bool upgraded, member = true, risen;
/* knows is set once a voter has the standby's new contact. said has a bit for each report that it has signed in this epoch. */
bool knows[HONEST];
byte said[HONEST];

#define lacks(v) (member && !knows[v])
#ifdef VOTERS_ALONE
#define raises(v) RAISE
#else
#define raises(v) (lacks(v) -> 0 : RAISE)
#endif
#ifdef KEEP_OLD_STANDBYS
#define report(v) raises(v)
#else
#define report(v) (raises(v) | (lacks(v) -> UNWILLING : 0))
#endif
#ifdef ONE_REPORT_UNSEATS
#define ENOUGH 1
#else
#define ENOUGH QUORUM
#endif

init {
	byte v, r, raising, unwilling;
end:	do
	:: atomic {
		select (v : 0 .. HONEST - 1);
		if
		:: upgraded = true
		:: upgraded -> knows[v] = true
		:: said[v] = said[v] | 1 << report(v)
		:: true ->
			/* The liar swears what it likes, and the coordinator takes any report of each other voter, or none. */
			select (raising : 0 .. 1);
			select (unwilling : 0 .. 1);
			for (v : 0 .. HONEST - 1) {
				select (r : 0 .. 3);
				if
				:: said[v] & 1 << r -> raising = raising + (r & RAISE); unwilling = unwilling + r / UNWILLING
				:: else
				fi
			}
			if
			:: raising >= QUORUM && !risen || unwilling >= ENOUGH && member ->
				/* A standby loses its place only if most honest voters had last heard that it is old. */
				r = 0;
				for (v : 0 .. HONEST - 1) { r = r + (said[v] >= 1 << UNWILLING) }
				assert(unwilling < ENOUGH || r >= 2);
				risen = risen || raising >= QUORUM;
				member = member && unwilling < ENOUGH;
				for (v : 0 .. HONEST - 1) { said[v] = 0 }
			:: else
			fi
		fi;
		v = 0; r = 0; raising = 0; unwilling = 0;
		/* No member lacks its cohort's rules. */
		assert(!risen || !member || upgraded);
		/* A standby that is never upgraded holds nothing up: the honest voters' reports make a change until the rules have risen. */
		assert(upgraded || risen || report(0) != 0)
	}
	od
}
