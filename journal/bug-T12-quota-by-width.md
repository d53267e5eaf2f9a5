# An app gets `full` far below its quota (T12, open)

**How it shows.** On 16 arcs, an app with 4 MB and one list is refused at 240 kB.

**Cause.** Each arc admits its share of the quota by width, and knows nothing of what the app stores elsewhere.

**Considered, and not built.** A least share of one full group lets an app store that much in every arc, which is a terabyte at 4,096 arcs, so the quota would no longer protect the ring.
The sound way is to move allowance between arcs by a transaction. That needs a new op, a rule for dividing moved allowance at a split, a way for a device that is limited to some groups
to draw on other arcs, and a client that finds donors.

**Test.** `TestAnAppWithOneListCanUseHalfOfItsQuota`, marked as open.
