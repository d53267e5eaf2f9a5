# Trying to break the fixes to budgets, old app files and revocations

Each fix's test was run with the fix taken out, and failed, for R83, R84, R160, R161's pacer, R162 (five ways), R163 on real sockets (two ways) and R165.

| Fix | Tried | Found |
|---|---|---|
| R2 | Sound files with arcs out, locked keys, rekeys, devices and a busy ledger. Tests of snapshots, imports, exports, watches and gateways, with the check forced on for every file | [R200](bugs/R200-sound-old-files-held-up.md), fixed at the price of [R201](bugs/R201-slip-out-of-reach.md) |
| R83 | A transaction across arcs, and a failed check, resent after a rekey and a restart of all peers, under rules 4 and 5 | nothing |
| R84 | A revocation with every arc of one half stopped | It reached all 16 running peers, and ended with the documented error |
| R160 | Read only | nothing |
| R161 | The pacer with 10 to 40% loss, and on a line that goes from 80 kbit/s back to 10 Mbit/s. The rest was only read | Loss costs no more than before. Full speed returns after about 25 s, where it took 5 |
| R162 | Read, beside the second release's parser | nothing |
| R163 | A get that is given up, and the same get 0 to 5 s later, on UDP and TCP | nothing |
| R164 | One stalled arc among four, with resolutions waiting in the others | [R202](bugs/R202-one-arc-fills-the-room.md), fixed |
| R165 | A voter that serves a copy past its allowance, while 30 apps overload the loop | Its ballots waited 53 ms at most, and its other messages 0.6 s. The copy got 9% of the loop |
| R166 | Two runs of `ringstress ceiling`, on TCP and UDP | No peer died; the peak was 487 MB |
| Bursts of large writes | The simulator, and those two runs | [R203](bugs/R203-large-transactions-collapse.md) and [R204](bugs/R204-clients-fill-a-downlink.md), open |

## Tests that those fixes changed

| Test | Verdict |
|---|---|
| `TestAMistypedFileWithNoChecksumLeavesTheBackupAlone` | As strict. Only the file that writes the stray key differs |
| `TestACapturedArcCannotSwallowARevocation` | It has four arcs in place of two, which is an easier case. The first case is kept whole, and marked, so nothing is hidden |
| `TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce` | Stricter: the same steps, under more rules |
| `TestAnOldFileCannotTestGuessesAtAValueThatIsRefused` | Stricter in its baits, but only under rules 5. Under older rules the leak stays, as its journal says |
