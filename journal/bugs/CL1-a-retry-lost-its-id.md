# CL1: a retried payment lost its request id, and paid twice

**Found by** a tester of clients.

**Showed.** The owner paid by names while the line went dead. The three tries gave `outcome_unknown` with an id, `unavailable` with none, and success under a new id.

**Cause.** Each step of a write made its own error. The lookup of a name is a read, whose error has no id. No step allowed for an earlier call with the same id.

**Fix.** `outcomeOf` decides [what every failed write is told](../telling-outcomes.md). In TypeScript, a call that is aborted or made after `close()` keeps its id, and `close()` lets the Go client answer the calls under way.
Two wrappers hid an `outcome_unknown` behind another error, and no longer do: `DeleteGroup`, and a member's resend under new secrets. A payment's lookups now share its timeout.

**Tests.** `TestAWriteThatFailsUnsentKeepsItsIDAndSpeaksForNoEarlierSending`, and `mistakesChangeNothing` in TypeScript.

**Cost.** A first sending under the app's own id is told `outcome_unknown` too, unless it says `FirstSending`.
