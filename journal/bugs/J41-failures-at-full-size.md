# J41: failures of large runs on separate hosts (also J42, J43)

None of these has been traced, and no test shows one. They are neither fixed nor refuted.

| Id | What was seen | The new try, on one machine |
|---|---|---|
| J41 | [On 2,560 real peers](../separate-hosts.md), `serves` broke 610 times, and a key was out for 224 s | None |
| J42 | `home-storm`, real seed 4701, left 2% of writes unanswered and 22 arcs late | The simulator, with that seed and 320 peers, answered every request and settled in 43.8 s. Standbys took every seat, so no copy was tried |
| J43 | [The full-size refill](../refill-at-full-size.md) broke `settles`, and the bound of two changes | `refill-short`, seed 4501, was stopped after 20 minutes, at 180 of its 290 s, with no verdict |
