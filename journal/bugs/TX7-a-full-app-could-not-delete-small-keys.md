# TX7: an app that was over its quota could not delete small keys

**Fixed.** A tester of transactions had the quota of a busy app lowered. `DeleteGroup` of three counters got `full`, which would last for 91 minutes.

**Cause.** The counters freed less than the memory of their deletion took, and older requests had used the overdraft for deletes.

**Fix.** Under rules 7 a transaction within one arc needs no room if it only deletes keys that exist, and gets their versions. Those keys bound how many there can be.

**Tests.** `TestAnAppWithNoRoomForRequestsCanStillDeleteSmallKeys`.

**Cost.** Deleting the smallest keys one at a time takes up to about three times their room, for 91 minutes. That was not measured.
