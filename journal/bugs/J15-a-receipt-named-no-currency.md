# J15: a payment's receipt did not name its currency

**Found by** a reviewer, by reading.

**Showed.** A payment in a worthless currency verified like any other.

**Cause.** The currency is blinded, so it cannot be read from the receipt.

**Fix.** `verify --currency` and `Verified.InCurrency` test it. Otherwise the text says that it was not checked.

**Test.** `TestAPaymentsReceiptIsOfOneCurrency`.

**Cost.** None was measured.
