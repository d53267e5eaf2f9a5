# V23: on a slow line, a group's watch downloaded for ever and gave nothing

**Found by** a tester of everyday cases.

**Showed.** At 2 Mbit/s, 800 values of 3 kB gave no event in 60 s.

**Cause.** The watch took each timeout for an outage, and asked for the same 2 MiB again.

**Fix.** After a timeout it asks for a sixteenth as many keys. A full page that comes quickly doubles that.

**Test.** `TestAGroupsWatchFitsItsPagesToASlowLine`.

**Cost.** After an outage, the first pages are small.
