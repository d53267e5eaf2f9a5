# D4: a split leaked a member's budget for good

**Fixed.** A reader of the design found it. After a split under a member's intent, each of its groups kept a charge of 101,021 bytes for 125 stored.

**Cause.** Each group was charged for the whole intent, and each half of the arc gave back only its own part.

**Fix.** Under rules 7 the vote's memo stores the charge, and the resolution gives back just that.

**Tests.** `TestASplitUnderAnIntentLeaksNoneOfItsMembersBudget`.

**Cost.** Up to 10 bytes in a member's memo, while its intent lasts.
