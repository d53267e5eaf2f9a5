# F16: the example app refused a member who had enough

**How it showed.** A payment that had failed for lack of money failed again after a deposit.

**Cause.** The invoice was the request id, which repeats a refusal for an hour and is then forgotten.

**Fix.** The invoice is a key, written with the payment on the condition that it is absent.

**Test.** `TestAnInvoiceCanBePaidOnceTheMoneyIsThere`.

**Cost.** One more key for each payment.

**What failed.** Nothing else was tried.
