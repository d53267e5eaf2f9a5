# N6: connections were not charged to a card

**Showed.** One app's connections closed another's, and each could keep 765 kB of card.

**Cause.** `makeRoom` took any client's longest unused link, and certificates could be 256 KiB.

**Fix.** `link.Spare` picks from the card that has most, for links and bytes, on TCP and UDP. A certificate too large for 1,024 groups is refused, and a smaller one is charged.

**Tests.** `TestOneAppsConnectionsDoNotCloseAnothers`, `TestADevicesCardTakesLittleMemoryOnEachConnection`, `TestTheLargestCardThatATransactionMayUseGetsIn`.

**Cost.** None.
