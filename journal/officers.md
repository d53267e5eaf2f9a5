# Officers and spare passes

## The problem

Only the owner's file could invite a member or shut out a lost phone, and that file can spend anyone's money. So a club either left it on a phone, or waited for its owner.

## The first design, and what became of it

The owner would enrol blank members, issue three passes to each, seal every grant to all three, and leave the invitations in a group for officers.

| First design | Built | Why |
|---|---|---|
| The invitation holds the member's keys | The newcomer draws her own, and replaces the issued pass with it | An officer has all that the newcomer is given. If she also runs a peer, as in any small ring, she can open the invitation on her disk unnoticed, and spend for ever |
| Three passes from the owner | The issued pass signs cards for further keys, and a list names those that count | Own keys needed that anyway. Grants stay as they were, and any member can add a spare later |
| A pass is named by 8 bytes | 16, for a key that a member chose | A thief can sign any key, so he could search for one with a senior's name |
| The list is in the grant | It lies beside it | A rotation checks each grant's version, so a member who kept changing its list would hold up another's removal |
| One transaction strikes everywhere | Each group judges by its own list, with no lock | A thief could keep a lock, and an arc that is out would hold up all |
| Strike any later pass | A spare is senior to its maker, and takes over from all its juniors | Nobody has to know passes' names |
| An officer strikes any pass | She suspends all or none | With a stolen phone she could otherwise strike its seniors |
| An officer's card says that she is one | Her grant in the roster does, and that arc votes first | The owner cannot revoke a card |
| The owner's next visit renews secrets | `member list` says whom to reset | It would need a second secret for each pass, in every grant |
| Invitations are values in a group | They are locked too, under a secret that follows from the owner's signing key | A read-only backup device, or any export, could otherwise join. The first test's export showed it |

A strike needs no budget or quota, and passes the shared mark of refusals, since the thief spends from the same budget. Only a change that the budget paid for can lengthen a list, which bounds that.

## Costs

- Each request of a member's reads one more key in each of its groups, which is absent unless it has a spare.
- Each member has a grant in the roster, of about 250 bytes, and each change by the owner takes one more read.
- Holders of the roster see which blinded groups a member is in.
- A spare's card has a second signature, which is checked once.

`BenchmarkAThousandMembers` was run once on seed 71, before statements, officers and tills (68f048a2) and after. Each cell is p50 / p99, in ms.

| | Before | After |
|---|---|---|
| To a known payee | 660 / 797 | 660 / 776 |
| To a new one | 1,015 / 1,211 | 1,011 / 1,182 |
| A client's first request | 1,038 / 1,372 | 1,041 / 1,418 |
| A removal, s | 5.5 | 6.1 |

So payments cost what they did. But both are well above [the first figures](members.md#fewer-round-trips-for-a-payment), when a new payee took 559 / 669. That was not traced. The likely cause is the sign of life that now comes before a transfer.

The three features took the page's download from 2.45 MB to 2.505, past its limit. Leaving out the messages that only peers use saved 30 kB.

## Checks

`models/passes.pml` refutes six weaker rules. The searching liar's game `club` has a thief and an officer send lists while coordinators replay and withhold, and finds the harm when either of two rules is taken out.

## Left

- A reserved member keeps its drawn name. The owner sees the officer's name beside it.
- A role has only shared groups. A group of the member's own needs a grant for each place.
- A member can put off a change of its own rights by changing its list, until its 64 KiB in the roster are spent. A removal or reset does not wait for that.
- A member's passes share one allowance at each peer, so a thief's flood slows her spare.
