# One place that signs

Voters signed in nine places in six files. Four of the rules could be deleted together, and the simulated tests and 57 sweep runs
still passed: an honest coordinator never asks for what they forbid, and the scripted liars did not either.

`internal/safety` now holds the rules, and checks its inputs again rather than trust its caller.

| Question | Choice | Instead of |
|---|---|---|
| How does it know that a certificate or a hash is true, without a second check? | Types that only it can fill: `Cert`, `Block`, `Justified`, `Question` | Checking twice, which would double a voter's signature checks and hash 8 MiB blocks again |
| Who syncs before signing? | It does, through a store with two methods, and hands the signature to a callback | Returning a signature that the caller must hold back |
| How does it know that a read's mark came after its nonce? | The mark is made from the query, and holds it | A height from the caller |

Moving the rules found two holes that no test had. A voter that had committed a block without seeing that block's own certificate
could sign a block on top of it without raising its highest certificate. And a read that reached a coordinator before its restart had
ended kept the mark from its old disk. Neither was seen to give a wrong answer.

## Showing that each test needs its rule

Building the simulator once for each planted bug costs seconds apiece. A removal is instead an expression that is wrapped in a
switch, and a package's tests are built once with all of them: the 48 for `safety` take 1.3 s. Three first drafts of tests passed
with their rule removed. Two waited too briefly for a large block, and so saw no vote either way; the third "rule" was only a shortcut.
