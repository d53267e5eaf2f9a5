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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| It signs | Only if |
|---|---|
| a block | its round is higher than any signed before, and not in a term that the voter has left |
| | its proposal names the certificate of an ancestor at most 4 blocks below. The blocks between follow round by round, or open a term from a certificate as high as any in q timeouts |
| | if it opens a term, it does so from a certificate as high as any that the voter's own votes and reads rested on. A voter that refuses shows the others that certificate |
| | within a term, it extends the last block that the voter signed, or a certificate as high as that |
| a timeout | f + 1 voters of this cohort complained. It reports a certificate as high as any that the voter's votes and reads rested on |
| a read | no certified block above the one that it names touches its keys, and none ends the epoch |
| | the named block is committed, or the voter has signed it or a descendant and is still in its term |
| a block or a read | it knows of no commit at that block's height, or above the blocks that the read accounts for |
| anything after a start | q voters have said where the arc stands, and the voter has caught up with them |

What a signature promises is on the disk before it is made. A stored certificate is a promise to sit out the rounds above it after a start, so further votes on it need no sync.
