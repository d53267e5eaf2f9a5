# R310: the search of exports played a seed differently each time

**Found by** the developers, who had listed the test as a risk to CI.

**How it showed.** Three runs of `TestAnExportIsOfOneInstantWhateverBefallsIt` logged different counts of writes and exports for all ten faults. So CI tried new cases on every run, and a failure could not have been played again.

**Cause.** There were two. A snapshot drew its pins' ids and names from the process's generator, and the names decide what is sent. With that mended the runs still differed:
the export's goroutines took their answers, and made their next requests, in the scheduler's order.

**Fix.** A snapshot draws from its client's host. The test hands out one answer at a time, and sends each tick's requests in the order in which their goroutines were made. No check, fault or limit has changed.

**Test.** Three runs at once, on a busy machine, now log the same counts. No test in CI compares two runs.
