# Splitting `Node` into parts

**The problem.** At c23e584 `Node` had 201 methods in 40 files, and 19 of those files read its list of holdings. Every new message, chore or warning
changed one shared switch, so two changes in different duties met in the same lines.

| Option | For | Against |
|---|---|---|
| A package for each duty | the compiler guards the borders | The duties call each other in circles, and share `holding`. It would be a rewrite |
| Structs that embed `*Node` | a small change | nothing is hidden: it is still one object |
| **Structs in one package, each with interfaces for what it needs** | every dependence is written down; bodies do not change | a call through an interface, and a nested one for each pair of parts |

**How.** Method bodies were moved by a script, which also worked out each interface from the calls. That kept the move exact, and let it be made again as other changes came in.

| Part | `Node` | `arcs` | `storage` | `ancestry` | `recovery` | `locator` | `router` | `checkpoints` | `reporter` |
|---|---|---|---|---|---|---|---|---|---|
| Methods | 16 | 42 | 44 | 27 | 43 | 23 | 17 | 15 | 4 |

The adapters by which replicas and placement see the node have 23 more, and still hold it. `services`, which all parts embed, has the configuration and the packages below, and three methods.

**What did not go as planned.**

- The directory was meant for `locator`. Six other parts read it, so it is a service.
- One `upkeep` for each part, run in turn, would reorder a holding's messages and change every simulated run. `arcs` calls the others' chores for each holding, as before.
- A holding's ten warnings were one `if` chain, whose order ran back and forth between four parts. Four grades of gravity give the same choice. Warnings about the whole peer now all come first.
- The interfaces are not all small yet: `arcs` needs 11 methods of `storage`. `storage` and `recovery` are the next to split.

**The check.** `ringlab sim` with seed 77 gave the same fingerprints before and after:

| Scenario | Fingerprint |
|---|---|
| `restarts` | d1bc6bac2149cc75 |
| `liars` | ed582947fdae2351 |
| `growth` | 067cb2b5c0e4e489 |

Those are of the script's work on 6e62aa1. The commit is its work on a1c08a7, which had gained dial-back, K3's fix and R440's meanwhile.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| Part | Job |
|---|---|
| `arcs` | takes each holding through its life: copied, opened, handed on, given up |
| `storage` | what holdings leave behind, room, scrubbing and erasing |
| `recovery` | halts, revivals, and seats that have lapsed |
| `locator` | which cohort holds a position, with proof |
| `bridges` | keeps held cohorts' proofs short |
| `router` | takes requests and holders' messages to their replica |
| `checkpoints` | stores, obeys and passes on what stewards sign |
| `reporter` | the peer's status |
