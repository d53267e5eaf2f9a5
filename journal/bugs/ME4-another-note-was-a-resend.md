# ME4: a payment with another note was confirmed, and never made

**Found by** a tester of members.

**Showed.** Two payments had the same id, payee and amount, and the notes "seat 1" and "seat 2". Both succeeded, and money moved once.

**Cause.** A note has no fingerprint.

**Fix.** Under rules 7, a payment's result has the payer's sealed entry. The client opens it, and a note that differs is `invalid`.

| Rejected | Why |
|---|---|
| A fingerprint by the pass's secret | A resend after a reset could not be recognised |
| One that outlasts a reset | A lost phone could test guesses at later notes |
| Either, in the op | Voters of version 0.4 would refuse the payment |

**Test.** `TestAPaymentWithAnotherNoteIsNoResend`.

**Cost.** While the request is remembered, the payer's budget pays for one more copy of the entry: 46 bytes and the sealed note. An arc under rules 6 still confirms the second payment.
