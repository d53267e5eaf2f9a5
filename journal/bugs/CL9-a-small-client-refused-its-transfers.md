# CL9: a small client refused transfers that a slow arc would have served

**Fixed.** `TestACutDoesNotOverloadARingWithLittleCPUToSpare` showed it once R67's fix had moved its timing. The last request failed 10.3 s after the cut healed, and 10 are allowed.

**Cause.** The last six failures were the clients' own refusals, while arcs answered in about a second. A client keeps as many requests with a slow arc as it has seen served in a share of its timeout.
For a transfer that share is 0.83 s, and the count was rounded down. So a client that was served once a second got no more room than one that was not served at all.

**Fix.** It is rounded up. The last failure then comes after 8.0 s. With seed 2 it comes after 6.7 s, against 7.7, and with seed 3 after 9.6 s, so the margin is still small.

**Cost.** Each client that is being served may keep one more request with an overloaded arc.

**Second fix.** Later changes brought the last failure back to 10.4 s, again a client's own refusal. Each refusal prolonged the limit, and a small client is served too seldom to raise it.
Now only a client with over four requests waiting prolongs it. On the test's seed alone, that gives 7.0 s. One more place gave 10.6, and no limit after a prompt answer 7.8. Seeds differ by as much, so the margin is not shown.
