# The signer's word

## The problem

A transfer on a busy account votes there last, and brought the other arc's certificate with it. That was over half of the proposal, which goes to every holder.
An arc with no fibre voter failed at 100 transfers a second, and the target's busiest account has 150.

## The idea

An app's own file or device can send each arc's part of a transaction alone. So if the last arc believes it about the others, a lie gains it nothing.
[The design](../docs/design/transactions.md#the-signers-word) has the rules, `models/word.pml` the argument, and the searching liar's game `words` the attacks.
