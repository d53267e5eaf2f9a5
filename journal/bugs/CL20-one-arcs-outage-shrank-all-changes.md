# CL20: while one arc was out, a gateway's `Changes` starved in every other

**Found by** a tester of the fix for [CL14](CL14-a-phone-could-not-fetch-changes.md), on real peers. No release had this.

**Showed.** 100 callers polled a group whose arc was out. A copy of 2,000 keys in a sound arc then got pages of about 3 keys, and was not whole after 30 s.

**Cause.** The client had one size of page, which every timeout shrank.

**Fix.** Each group has its own, as each watch does.

**Test.** `TestOneGroupsTimeoutsDoNotShrinkAnothersChanges` failed before.

**Cost.** On a slow line the first call for each large group fails, and not only the client's first. Past 1,024 groups with small pages, the client forgets them all.
