# Bugs

Each file tells how a bug showed, its cause, and what was tried. `go test ./internal/lab/manual -update` makes this index
and the [known issues](../../docs/known-issues.md) from their titles, and from paragraphs that open with these words in bold:

| Opening | What follows |
|---|---|
| Open. | what a user sees while the bug is open, in a line |
| Past the bound. | the conditions in full, if it takes more faults than the promises bear. The threat model then has its line |
| Concerns | for an open bug: `saved data` if it is a loss or a wrong answer, `security` if it is a hole, or else `apps`, `volunteers`, `stewards` or `the lab` |
| Limit. | a case that no fix can reach, and why |

| Bug | Title | State | First test that its file names |
|---|---|---|---|
| [BK1](BK1-rerun-export-dropped-items.md) | a refused export succeeded when it was run again, without some items (also D8) | fixed | `TestARefusedExportIsRefusedAgain` |
| [BK2](BK2-export-dropped-notes.md) | an export dropped payments' notes, with no warning | fixed | `TestAnExportThatCannotOpenANoteIsRefused` |
| [BK3](BK3-leaked-secret-still-sealed.md) | in an app with members, the leaked secret still sealed after its revocation (also ME5) | fixed | `TestALeakedSecretSealsNothingNewForMembers` |
| [BK4](BK4-restore-gave-rights-back.md) | a restore gave back accounts, credit and removed members (also ME12, BK5, KN1) | fixed | `TestARestoreGivesBackNoAccountOrCredit` |
| [BK6](BK6-trimmed-history-already-there.md) | an import called a trimmed history "already there" | fixed | `TestATrimmedHistoryIsNotCalledAlreadyThere` |
| [BK7](BK7-a-backup-did-not-fit-an-equal-quota.md) | a backup did not fit the quota that it was made under | fixed | `TestARestoreMayBorrowAllOfAnEmptyArcsShare` |
| [BK9](BK9-resumed-restore-made-money.md) | a resumed restore made or destroyed money | fixed | `TestBalancesSumToZeroWhereverARestoreStops` |
| [BL1](BL1-a-bulk-load-stopped-an-arc.md) | a bulk load could leave an arc with no answer for a minute | fixed | `TestABulkLoadGoesOnAtTheSlowerVotersPace` |
| [BP1](BP1-gets-of-expired-keys-crawled.md) | gets of many keys that had just expired crawled | fixed | `TestGetsOfOverdueKeysCostNoScansAndMakeChoresYield` |
| [BT1](BT1-a-burst-jams-an-idle-arc.md) | a burst of a few hundred writes jammed an idle arc | fixed | `TestANewClientsBurstDoesNotJamAnIdleArc` |
| [BT2](BT2-a-stalled-coordinator-finds-no-heir.md) | a stalled coordinator of a wide arc found no heir | fixed | `TestAStalledCoordinatorPassesItsRoleToAnEqualLine` |
| [BT3](BT3-one-pause-costs-an-arc-its-fast-line.md) | one pause kept a hot arc from its fast line for five minutes | fixed | `TestOnePauseDoesNotKeepAnArcFromItsOnlyFastLine` |
| [BK10](BK10-restore-deleted-and-then-failed.md) | a restore by an old file deleted every balance, and then failed | fixed | `TestARestoreThatItsFileCannotFinishDeletesNothing` |
| [BK11](BK11-a-near-miss-deletes-first.md) | a restore that missed its quota failed after deleting keys | fixed | `TestAFileOfTooManySmallKeysReplacesNothing` |
| [CA1](CA1-a-slow-line-read-as-fibre.md) | a slow line measured itself as fibre, and kept a busy arc | fixed | `TestAMeasureThatThePacerRefutesKeepsNoRole` |
| [CA2](CA2-a-long-message-excused-a-dead-coordinator.md) | a long message excused a dead coordinator | fixed | `TestACoordinatorThatDiesAsItBeginsALongMessageIsSoonComplainedOf` |
| [CK1](CK1-a-voter-passes-its-monthly-traffic.md) | a voter that nobody relieves passes its monthly traffic | **open** | `TestAVoterThatNobodyRelievesKeepsToItsMonthlyTraffic` |
| [CK2](CK2-a-large-value-comes-many-times.md) | on a slow line, a large value comes many times over | **open** | `TestAWatchOnASlowLineGetsWhatTakesLongerThanItsTimeout` |
| [CK3](CK3-an-upgrade-from-0.1-passed-for-a-reboot.md) | an upgrade from 0.1 passed for a reboot | fixed | `TestAnUpgradeFromAStoreWithNoMarkIsNoReasonToDoubtIt` |
| [CK4](CK4-a-failed-first-start-hides-a-reboot.md) | a failed first start hides a reboot | fixed | `TestAFailedFirstStartDoesNotHideAReboot` |
| [CK5](CK5-a-clock-put-right-regains-no-vote.md) | a voter whose clock is put right does not get its vote back | **open** | `TestAVoterWhoseClockIsPutRightVotesAgain` |
| [CK6](CK6-the-race-run-queued-its-peers-on-one-lock.md) | the race run queued its peers on one lock | fixed | `TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey` |
| [CK7](CK7-a-peers-connection-took-its-port.md) | a peer's own connection kept it from opening a port | fixed | `TestHomesBehindRealRouters` |
| [CK8](CK8-a-fixtures-handoff-came-late.md) | `TestSave` gave up on its last handoff | fixed | `TestSave` |
| [CL1](CL1-a-retry-lost-its-id.md) | a retried payment lost its request id, and paid twice | fixed | `TestAWriteThatFailsUnsentKeepsItsIDAndSpeaksForNoEarlierSending` |
| [CL2](CL2-a-failed-join-lost-the-pass.md) | a `join` that said `unavailable` had used the invitation up | fixed | `TestAJoinOfUnknownOutcomeCanBeCalledAgain` |
| [CL4](CL4-stale-remembered-peers.md) | stale remembered peers failed requests | fixed | `TestNeitherListOfPeersCrowdsTheOtherOut` |
| [CL5](CL5-a-cut-shut-a-page-out.md) | a cut of seconds shut an HTTPS page out for five minutes | fixed |  |
| [CL6](CL6-options-with-getters.md) | TypeScript options with getters lost their floor and request id | fixed |  |
| [CL7](CL7-a-damaged-note-blocked-a-key.md) | one bad bit in a remembered write blocked its key | fixed | `TestADamagedDeadlineBlocksNoKey` |
| [CL8](CL8-a-limited-devices-write-timed-out.md) | a limited device's write outside its groups timed out | fixed | `TestALimitedDevicesWriteOutsideItsGroupsIsDenied` |
| [CL9](CL9-a-small-client-refused-its-transfers.md) | a small client refused transfers that a slow arc would have served | fixed | `TestACutDoesNotOverloadARingWithLittleCPUToSpare` |
| [CP1](CP1-small-writes-fill-a-deep-buffer.md) | many small writes fill a slow home's uplink queue | **open** | `TestManySmallWritesKeepTheHomesQueueShort` |
| [CP2](CP2-slow-newcomers-lag-after-a-burst.md) | newcomers on slow lines take minutes to catch up with a burst | **open** | `TestNewcomersOnSlowLinesCatchUpWithABurstInThreeMinutes` |
| [CP3](CP3-the-last-standbys-refill-no-faster.md) | an arc that has run out of standbys refilled no faster than any other | fixed | `TestAnArcThatHasLostEveryStandbySoonHasOneAgain` |
| [CP9](CP9-a-copy-stays-with-slow-holders.md) | a copy stays with the slow holders that heard of it in time | fixed | `TestACopyFromHoldersOfMixedSpeedsKeepsItsWindow` |
| [CR1](CR1-seated-copier-turns-blank.md) | a seated copier that missed an epoch could not vote | fixed |  |
| [CR2](CR2-shrinking-to-a-stale-voter.md) | a cohort shrank to a voter that was far behind | fixed | `TestACohortDoesNotShrinkToAnUnwillingVoterThatLags` |
| [CR4](CR4-a-full-home-ended-the-peer.md) | a full home on btrfs stopped a peer whose `data/` had room | fixed | `TestAFullHomeDoesNotStopAStoreOnAnotherDisk` |
| [CR5](CR5-parked-proposals.md) | one voter's proposals for a far term slowed an arc for its whole epoch | fixed | `TestAVoterKeepsNoProposalOfATermThatNothingProves` |
| [CR6](CR6-sleeper-waits-for-the-wrong-half.md) | a member that missed a split waited for the half that was out | fixed | `TestAMemberThatMissedASplitJoinsTheHalfThatServes` |
| [CR7](CR7-seated-without-room.md) | a newcomer was seated in an arc that had outgrown its disk | fixed | `TestANewcomerIsNotSeatedInAnArcThatHasOutgrownIt` |
| [CR9](CR9-a-restarted-leaver-never-finished.md) | a leaver that restarted after its handoff never finished | fixed | `TestALeaverThatRestartsAfterItsHandoffFinishesUnasked` |
| [CL10](CL10-an-idle-watch-read-its-groups-own-key.md) | an idle watch of a group with only its own key downloaded it every 24 s | fixed | `TestAnIdleWatchOfAGroupWithOnlyItsOwnKeyDoesNotReadItAgain` |
| [CL11](CL11-a-keys-watch-on-a-slow-line.md) | on a slow line, a key's watch downloaded for ever and gave nothing | fixed | `TestAWatchOnASlowLineGetsALongList` |
| [CL12](CL12-a-groups-watchers-queued.md) | a busy group's watchers on one client queued behind each other | fixed | `TestABusyGroupsWatchersDoNotQueueBehindEachOther` |
| [CL13](CL13-a-cursor-from-another-ring.md) | a cursor from an app's earlier ring hid changes for good | fixed | `TestACursorFromAnotherRingStartsAgain` |
| [CL14](CL14-a-phone-could-not-fetch-changes.md) | on a slow line, a phone's `Changes` could never advance | fixed | `TestChangesFitTheirPagesToASlowLine` |
| [CL15](CL15-an-expired-cards-watch-was-silent.md) | a group's watch fell silent when its device's card expired | fixed | `TestAGroupsWatchEndsWithItsDevicesCard` |
| [CL16](CL16-sorted-never-ended-in-a-full-arc.md) | in a full arc, `Sorted` never ended and a new follower never got its copy | fixed | `TestAFullArcKeepsEnoughDeletionsForAReaderToFinishItsListing` |
| [CL17](CL17-an-idle-groups-watch-passed-10-mb.md) | with 19 voters, an idle watch of a group cost 19 MB a day | fixed | `TestAnIdleWatchOfAGroupCostsUnder10MBADay` |
| [CL18](CL18-pages-of-expiring-keys-needed-the-coordinator.md) | pages of keys that were expiring needed the coordinator | fixed | `TestAClientThatCannotReachTheCoordinatorListsKeysThatAreExpiring` |
| [CL19](CL19-an-outage-made-one-edit-end-a-watch.md) | after an outage, one edit ended the watch of a list of over 4 MiB | fixed | `TestAWatchOfAHugeListGivesUpOnlyAfterManyEditedPasses` |
| [CL20](CL20-one-arcs-outage-shrank-all-changes.md) | while one arc was out, a gateway's `Changes` starved in every other | fixed | `TestOneGroupsTimeoutsDoNotShrinkAnothersChanges` |
| [CL21](CL21-sorted-fetched-every-changed-value.md) | `Sorted` can fetch every changed value of a page's group | **open** | `TestASortedPageOfBusyKeysFetchesNoOtherValues` |
| [CL22](CL22-pages-stayed-at-one-key.md) | far from the ring, one cut left watches and `Changes` at one key a page for good | fixed | `TestPagesGrowAgainAfterACutThoughTheRingIsFar` |
| [CL23](CL23-options-that-were-a-promise-were-ignored.md) | options that were a promise were ignored, and with them a guard | fixed |  |
| [CL24](CL24-half-a-transaction-beside-a-groups-own-key.md) | a sorted page showed half of a transaction, if its group had only its own key | fixed | `TestASortedPageShowsNoHalfOfATransactionInAGroupThatHadOnlyItsOwnKey` |
| [CL25](CL25-restarts-keep-a-page-from-an-arc.md) | after peers restart, an HTTPS page cannot use healthy arcs for five minutes | **open** |  |
| [CL26](CL26-sorted-hid-unreadable-names.md) | `Sorted` left out keys whose names cannot be unsealed, and said nothing | fixed | `TestASortedListingTellsOfKeysWhoseNamesCannotBeUnsealed` |
| [CR10](CR10-the-last-copy-was-safe-to-stop.md) | `status` told the only holders of saved writes that they were safe to stop | fixed | `TestALeaverWithTheLastCopyIsNotToldToStop` |
| [CR11](CR11-ready-though-minutes-behind.md) | newcomers that were minutes behind counted as able to vote | fixed | `TestNewcomersThatLackABurstAreSeatedOnlyOnceTheyHaveIt` |
| [CR12](CR12-a-lost-marker-erased-the-store.md) | a store that lacked one empty file was erased | fixed | `TestAStoreThatLacksAMarkerIsDamagedAndKeepsItsTables` |
| [CR13](CR13-a-hung-read-was-never-reported.md) | a disk that hung on a read was never reported | fixed | `TestAReadThatHangsIsReportedUntilItEnds` |
| [CR14](CR14-a-page-gave-up-its-held-handshakes.md) | two short outages of its doors shut an HTTPS page out for minutes | fixed |  |
| [CR15](CR15-a-mount-point-with-a-placeholder.md) | one file under a mount point let a peer start without its disk | fixed | `TestADiskThatIsNotMountedIsNotTakenForDamage` |
| [CR16](CR16-recent-blocks-filled-a-small-disk.md) | overwrites made a small disk `full`, with a quarter of its capacity stored | fixed | `TestTheRecentBlocksOfManyArcsDoNotFillASmallDisk` |
| [CR17](CR17-members-with-no-path-waited-for-good.md) | two members with no path to each other waited for good after a reboot | fixed | `TestVotersWithNoPathToEachOtherServeAfterAPowerCut` |
| [CR18](CR18-a-stage-counted-as-growth.md) | a voter that missed many overwrites never caught up, though its disk had the room | fixed | `TestAReplacementOfTheWholeRingMayBeStagedInTheWorkingRoom` |
| [CR19](CR19-disks-go-back-behind-the-anchor.md) | an arc whose disks all go back behind its anchor cannot be recovered | **open** | `TestAnArcWhoseHomesGoBackBehindItsAnchorIsRecovered` |
| [CR20](CR20-a-generation-starts-twice.md) | disks that go back again after a recovery can start its generation twice | fixed | `TestAnotherDraftDoesNotStartAGenerationAgain` |
| [CR21](CR21-moved-hid-a-reboot.md) | `--moved` at the first start on this release hid a reboot | fixed | `TestAcceptingACopyNeitherHidesNorFeignsAReboot` |
| [CR7b](CR7b-blocks-past-the-disks-end.md) | a holder took blocks until its disk ended | fixed | `TestNoFetchedBlockIsRunAtTheDisksEnd` |
| [D4](D4-a-split-leaked-a-members-budget.md) | a split leaked a member's budget for good | fixed | `TestASplitUnderAnIntentLeaksNoneOfItsMembersBudget` |
| [D5](D5-one-member-crowded-out-the-others.md) | one member could crowd out the others | fixed | `TestOneMembersFloodHoldsUpNoOtherMember` |
| [D7](D7-indexes-pass-the-room.md) | room does not allow for indexes | **open** | `TestAFullArcDoesNotGrowBySplitting` |
| [D9](D9-a-recounted-ttl-had-no-new-version.md) | a ttl that was counted afresh gave its key no new version | fixed | `TestATTLThatIsCountedAfreshGivesItsKeyANewVersion` |
| [D10](D10-a-get-saw-an-overdue-key.md) | a hold from a false leap let a get see an overdue key | fixed | `TestAHoldFromAFalseLeapLetsNoGetSeeAnOverdueKey` |
| [D11](D11-a-split-refunded-what-it-never-charged.md) | a split refunded what it had never charged | fixed | `TestRunningCountsEqualTheRecordsThroughSplitsAndGrants` |
| [DA1](DA1-a-window-overshot-a-slow-line.md) | a copy's window overshot a slow line | fixed | `TestTheWindowStaysSmallOnASlowLine` |
| [DA2](DA2-a-purge-rewrote-the-store.md) | a purge rewrote the store many times over | fixed |  |
| [DK1](DK1-an-unreadable-store-was-never-set-aside.md) | a store that could not be read was never set aside (also FG2) | fixed | `TestAStoreIsSetAsideOnlyIfTwoStartsCannotReadIt` |
| [DK2](DK2-restored-data-went-unnoticed.md) | a restored `data/` went unnoticed once the numbers had started again | fixed | `TestRestoredDataIsNoticedThoughTheNumbersHaveStartedAgain` |
| [DK3](DK3-no-wait-for-a-late-holder.md) | restored voters did not wait for a holder that was still starting | fixed | `TestRestoredVotersWaitForHoldersThatAreStillStarting` |
| [DK4](DK4-ended-epochs-filled-the-disk.md) | ended epochs' blocks filled the disks, so an empty ring said `full` | fixed | `TestAnEndedEpochsBlocksDoNotMakeAnArcFull` |
| [DK5](DK5-a-copy-filled-the-disk.md) | a copy beside a set-aside store filled the disk, at every start | fixed | `TestACopyOfTheWholeRingStopsAtTheDisksEnd` |
| [DK6](DK6-another-peers-store-was-changed.md) | a peer changed another peer's store before refusing it | fixed | `TestAnotherPeersStoreIsLeftAsItWasThoughItIsDamaged` |
| [E9](E9-the-owner-can-unbalance-a-currency.md) | voters take any balance from the app's own key | **open** | `TestBalancesSumToZeroWhereverARestoreStops` |
| [E12](E12-outlines-lack-revoked-peers.md) | a device with only a checkpoint's outline talks to revoked peers | **open** | `TestADeviceWithAnOutlineLearnsWhichPeersAreRevoked` |
| [E32](E32-a-seat-without-a-vote.md) | with no standby left, a seat waits for a copy | **open** | `TestAnArcSettlesAfterAStormThatLeavesNoStandby` |
| [EN1](EN1-a-lying-entry-answered-first.md) | a lying entry that answered first cost seconds | fixed | `TestAnEntryThatAnswersFirstWithFalseAddressesIsCorrectedByTheNext` |
| [F1](F1-redis-pipelines.md) | a stock client's pipeline was applied four times | fixed |  |
| [F2](F2-mistyped-app-file.md) | one wrong digit in an app file | fixed |  |
| [F3](F3-restore-under-quota.md) | a backup did not fit its own quota | fixed | `TestABackupFitsTheQuotaThatItWasMadeUnder` |
| [F4](F4-push-quota.md) | small pushes used up an app's quota | fixed | `TestSmallPushesDoNotUseUpAnAppsQuota` |
| [F5](F5-failed-store-on-a-phone.md) | a failed store ended the phone's app | fixed |  |
| [F6](F6-long-arrays.md) | one request took 3.5 GB | fixed | `TestTooManyOpsAreRefusedBeforeTheyAreAllKept` |
| [F7](F7-redis-busy-lists.md) | `LRANGE` and `LREM` never succeeded beside appends | fixed |  |
| [F8](F8-large-busy-values.md) | five large values stopped every export | fixed | `TestFiveLargeValuesThatChangedOnceDoNotStopAnExport` |
| [F9](F9-question-mark.md) | `DELETE /v1/keys/why?` deleted `why` | fixed | `TestAKeyThatEndsInAQuestionMarkIsNotTakenForAnother` |
| [F10](F10-text-on-the-terminal.md) | a liar's and a device's text reached the terminal | fixed | `TestALiarsWordsAreQuotedInAWritesError` |
| [F11](F11-redis-differences.md) | an emptied list existed, and one bad key stopped an `EXEC` | fixed |  |
| [F12](F12-go-reference.md) | `App.Device` could not be called, and `go doc` had no fields | fixed |  |
| [F13](F13-wider-guards.md) | two guards meant something wider | fixed | `TestADeviceGivenOneKeyDoesNotGetItsWholeGroup` |
| [F14](F14-http-framing.md) | an HTTP/1.0 `PUT` saved an empty value, and a half-close cancelled a request | fixed | `TestAStalledCallerIsLetGo` |
| [F15](F15-ordinary-files.md) | the founding steps, and files as people save them | fixed | `TestAcceptTakesACardWithAByteOrderMark` |
| [F16](F16-example-invoice.md) | the example app refused a member who had enough | fixed |  |
| [F17](F17-long-line.md) | importing one long list took minutes | fixed | `TestNoByteOfALongLineIsSearchedTwice` |
| [FA1](FA1-a-resend-was-told-to-take-a-new-id.md) | after a reset, a saved payment's resend was told to take a new id | fixed | `TestAResendAfterAResetIsNeverToldToTakeANewID` |
| [FA2](FA2-faults-of-the-new-restore.md) | the new restore refused a backup that fitted, and had three more faults (also FA3, FA4) | fixed | `TestABackupOfAnUnfinishedRestoreGivesNobodyAFalseBalance` |
| [FA5](FA5-an-inquiry-never-ended.md) | a member's refused write timed out on a healthy ring | fixed | `TestAnInquiryEndsWhereverItsGroupsLie` |
| [FB1](FB1-a-refused-add-upset-escrow.md) | a refused add's lock made other transfers commit by half | fixed | `TestAddsAfterAnUnsuitedOpDoNotUpsetEscrow` |
| [FB2](FB2-set-that-freed-room-was-full.md) | a Redis `SET` that freed room was told `FULL` | fixed | `TestASetThatFreesRoomIsServedInAFullApp` |
| [FB3](FB3-mass-load-refused.md) | the Redis gateway refused the end of a long pipeline | fixed | `TestAMassLoadFromAnUnnamedClientIsStored` |
| [FB4](FB4-an-import-revived-an-expired-key.md) | after clocks stepped back, an import brought an expired key back | fixed | `TestAnImportCannotBringAKeyBackUnderSlowClocks` |
| [FC1](FC1-confirmed-revocation-lost.md) | a revocation that only f + 1 voters had confirmed was lost (also FC3) | fixed | `TestARevocationBesideARaisedThresholdFailsUntilItIsRepeated` |
| [FC2](FC2-absent-voter-fails-a-revocation.md) | among phones, one absent public voter made `revoke` fail (also FG5) | fixed | `TestPhonesConfirmARevocationWhileAPublicVoterIsAway` |
| [FC4](FC4-late-removal.md) | two stewards could still put each other out, by a late `publish` | fixed | `TestARemovalThatIsPublishedLateNeedsTheFirstArcToo` |
| [FD2](FD2-leave-waits-for-another-arc.md) | `leave` waits for an arc that the peer never held | **open** | `TestASoundPeerLeavesThoughAnotherArcIsOut` |
| [FE1](FE1-only-one-arc-repairs.md) | voters that differed in several arcs repaired only one an hour | fixed | `TestVotersRepairEveryArcInWhichTheyDiffer` |
| [FE2](FE2-a-full-arc-made-a-failure-unknown.md) | a refused payment was `outcome_unknown` while the payee's arc had no room | fixed | `TestAFailureThatAnArcHasNoRoomForIsStillTheOutcome` |
| [FE3](FE3-shared-draft-outlasts-its-time.md) | a shared draft of slow scripts outlasted its deadline, and all of it failed | fixed | `TestASharedDraftCommitsWhatItHadTimeFor` |
| [FF2](FF2-restore-parts-a-member-from-its-pass.md) | a restore parts a member from its pass | **open** | `TestAPassOutlastsARestoreThatChangesItsMembersAddress` |
| [FF3](FF3-a-member-resent-the-owners-id.md) | a member's resend of the owner's payment paid twice | fixed | `TestNoMemberResendsAnIDThatTheOwnerDrew` |
| [FF5](FF5-a-cut-at-the-start-stalled-a-client.md) | a short cut at a client's start stalled its request | fixed | `TestACutAtItsStartHoldsUpNoRunThatRemembersAnotherArc` |
| [FG1](FG1-removals-race-a-cut.md) | two stewards could put each other out if a cut began just as one published | **open** | `TestRemovalsThatMissEachOtherLeaveASteward` |
| [FG3](FG3-publish-needs-the-root-key.md) | the manual did not say that `publish` needs the root key | fixed |  |
| [FG4](FG4-revoked-voters-confirmed.md) | revoked voters counted as confirming a revocation | fixed | `TestRevokedVotersDoNotCountAsConfirming` |
| [FH1](FH1-revoked-majority-unheard.md) | `revoke --accept-outage` exited 0 while revoked voters still served the key | fixed | `TestARevocationFailsWhileARevokedSuperMajorityHasNotHeard` |
| [FH2](FH2-one-writer-starves-a-draft.md) | another writer makes a shared draft of slow scripts refuse most of them | fixed | `TestASharedDraftGetsOnBesideAnotherWriter` |
| [FH3](FH3-reads-hide-an-outage.md) | a transfer into an arc that read but could not write froze the payer | fixed | `TestATransferIntoAnArcThatOnlyReadsLeavesThePayerFree` |
| [FI1](FI1-loans-records-pile-up.md) | loans' records piled up | fixed | `TestLoansRecordsDoNotPileUp` |
| [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md) | a restore can run out of room after it has removed accounts or keys | fixed | `TestAFileThatLeavesNoRoomForItsOwnLoansReplacesNothing` |
| [FI3](FI3-a-stale-cohort-kept-no-id.md) | a client that ran through the upgrade sent an invented id that was not kept | fixed | `TestAClientThatRanThroughTheUpgradeHasItsInventedIDKept` |
| [FI4](FI4-a-members-call-outlived-full.md) | in an app with members, a held-up call applied after its resend was told `full` | fixed | `TestACallsWaitForItsGroupsSecretsCountsTowardsItsAge` |
| [FI5](FI5-a-restore-passed-a-lowered-quota.md) | a restore took a file that was just over a lowered quota | fixed | `TestAFileJustOverALoweredQuotaReplacesNothing` |
| [FJ1](FJ1-revival-erases-doubt.md) | voters that went back to before a recovery waited for nobody | fixed | `TestVotersThatGoBackToBeforeARecoveryWaitForTheLastHolder` |
| [FJ2](FJ2-an-upgrade-passed-for-a-power-cut.md) | an upgrade passed for a power cut (also FJ7) | fixed | `TestAnUpgradeIsNoReasonToDoubtADiskButAReturnToBeforeItIs` |
| [FJ3](FJ3-accepted-outage-erases-doubt.md) | after an accepted outage, restored voters counted as survivors | fixed | `TestAnAcceptedOutageMakesNoSurvivorOfADoubtedDisk` |
| [FJ4](FJ4-advice-bars-recovery.md) | a warning's advice barred the recovery for 12 hours (also FJ12) | fixed | `TestVotersThatAreTooFewToServeDoNotAskForAnAcceptedOutage` |
| [FJ5](FJ5-old-standbys-block-a-recovery.md) | standbys of version 0.4 kept a council from finishing a recovery | fixed |  |
| [FJ6](FJ6-an-old-standby-showed-no-blocks.md) | a restarted standby of 0.4 ended restored voters' wait without showing its blocks | fixed | `TestASlowVoterFetchesWhatItMissedOnce` |
| [FJ8](FJ8-clients-forgot-a-later-epoch.md) | clients that remembered still accepted an older state (also FJ9) | fixed | `TestAWriterRefusesAnArcThatHasGoneBackToAnEarlierEpoch` |
| [FK1](FK1-laggards-kept-a-dead-voter-seated.md) | newcomers that lagged kept a dead voter seated | fixed | `TestNewcomersThatLagKeepNoDeadVoterSeated` |
| [FK2](FK2-a-copy-took-a-full-disks-last-room.md) | a voter on a full disk exited, and did so at each start | fixed | `TestAReplacementWaitsAtTheDisksEndThoughItsArcDoesNotGrow` |
| [FL1](FL1-three-ways-round-the-wait.md) | three ways round the wait after every disk went back | fixed | `TestASecondSnapshotIsKnownToBeOldThoughItIsNewerThanTheFirst` |
| [FL2](FL2-an-old-standby-keeps-an-arc-out.md) | a standby of version 0.4 kept an arc out after its voters rebooted | fixed | `TestAStandbyThatLacksTheNewRulesLosesItsPlaceBeforeTheyRise` |
| [FL3](FL3-restored-homes-asked-for-the-wrong-remedy.md) | homes that were all copied back asked for a remedy that does not work | fixed | `TestRestoredHomesAskForARecoveryAndNotAnAcceptedOutage` |
| [FL4](FL4-a-voter-exited-on-a-full-btrfs-disk.md) | a voter still exited when snapshots filled its btrfs disk | fixed | `TestAWriteThatIsToldToTryAgainGoesOnWhereItStopped` |
| [FM1](FM1-a-restore-in-a-full-arc-never-ended.md) | a restore never ended in an arc that the app's own junk had filled | fixed | `TestAnImportThatMayNotFinishDropsNothing` |
| [FM2](FM2-the-advice-to-empty-an-app.md) | a refused import advised emptying the app, which ends its members' rights | fixed | `TestAnImportThatMayNotFinishDropsNothing` |
| [FM6](FM6-grown-values-filled-a-group.md) | a restore never ended in a group whose values had grown to its limit | fixed | `TestAnImportThatMayNotFinishDropsNothing` |
| [FN1](FN1-disks-from-before-an-accepted-outage.md) | disks from before an accepted outage were believed, and the writes since were lost | fixed | `TestADiskFromBeforeAnAcceptedOutageIsKnownToBeOld` |
| [FN2](FN2-a-stopped-voter-ends-the-wait.md) | one voter that was stopped ended the wait of those that know that their disks went back | fixed | `TestAVoterThatMissedAWriteDoesNotEndTheWaitOfThoseThatLostIt` |
| [FN3](FN3-sound-peers-decline-fast-voters.md) | peers with the right time decline an arc whose voters' clocks are wrong together | **open** | `TestStandbysReplaceDeadVotersWhoseClocksAreAllALittleFast` |
| [FO1](FO1-a-restart-during-a-recovery-kept-the-wait.md) | a restart between a recovery's signatures left the recovered arc waiting for another | fixed | `TestSurvivorsWithOldDisksMayRestartWhileTheStewardsSign` |
| [FO2](FO2-a-stage-that-filled-the-disk-stays.md) | a stage that filled the disk is not given up when the arc shrinks | **open** | `TestAVoterWhoseStageFilledItsDiskVotesAgainOnceTheDataHasShrunk` |
| [FO3](FO3-dead-standbys-hold-the-rules-back.md) | dead standbys hold an upgraded arc's rules back | **open** | `TestRulesRiseSoonAfterTheVotersHaveThemThoughTheStandbysAreDead` |
| [FP1](FP1-an-interrupted-restore-gave-its-room-away.md) | an interrupted restore gave its room away | fixed |  |
| [FP2](FP2-padding-barred-the-same-import.md) | the padding of an interrupted `import --overwrite` barred the same import | fixed |  |
| [FP3](FP3-a-late-answer-fails-the-next-write.md) | just after a late answer, a write under an app's own id fails in a healthy ring | fixed | `TestANamedWriteIsServedAfterAnAnswerWasHeardLate` |
| [FP4](FP4-two-restores-share-one-room.md) | of two restores at once in a full arc, the later can remove the accounts for good | fixed | `TestRestoresAmongFullHolders` |
| [FP5](FP5-padding-takes-a-running-apps-quota.md) | an import's padding takes all free quota from a running app | fixed | `TestAnImportLeavesARunningAppItsQuota` |
| [FQ1](FQ1-one-voter-lets-a-revoked-key-read.md) | one voter that lacks a revocation lets the revoked key read its arc | fixed | `TestARevokedKeyCannotReadAnArcThatHasConfirmedItsRevocation` |
| [FQ2](FQ2-no-room-for-the-difference.md) | a voter with no room for what it missed keeps its seat, and never votes | **open** | `TestAVoterWithRoomForItsArcButNotForTheDifferenceVotesAgain` |
| [FQ3](FQ3-write-offs-before-the-wait.md) | `recover` asked for write-offs, and only then said that it must wait | fixed | `TestARecoveryThatMustWaitAsksForNoWriteOff` |
| [FR1](FR1-another-import-deletes-the-padding.md) | another import deleted the padding that a stopped restore needed | fixed |  |
| [FR2](FR2-a-rerun-wants-more-than-was-held.md) | a stopped restore's rerun wanted more room than its first run kept | fixed |  |
| [FS1](FS1-an-outage-after-a-late-answer.md) | after a late answer and an outage, a write under an app's own id fails in a healthy ring | fixed | `TestANamedWriteIsServedAfterALateAnswerAndAnOutage` |
| [FS2](FS2-a-groups-own-key-makes-sorted-fetch-all.md) | one write of a group's own key made a sorted page fetch every changed value | fixed | `TestOneWriteOfAGroupsOwnKeyMakesSortedFetchNoOtherValues` |
| [FS3](FS3-a-split-during-a-late-answer.md) | if an arc split while its answer was late, a write to its upper half failed | fixed | `TestANamedWriteIsServedInEachPartOfAnArcThatSplitWhileItsAnswerWasLate` |
| [FT1](FT1-a-restore-stopped-among-the-accounts.md) | among full holders, a restore that stops while it writes the accounts back cannot resume | fixed | `TestRestoresAmongFullHolders` |
| [FU1](FU1-a-listener-holds-the-port-to-open.md) | a peer's own control listener can hold the port that it must open | **open** | `TestAPeerCanListenThoughItsControlListenerHasItsSocketsPort` |
| [FU2](FU2-a-scrub-keeps-deleted-values.md) | a deleted value can outlast a purge that begins during a scrub | **open** | `TestAPurgeErasesWhatWasDeletedBeforeASnapshotOpened` |
| [FZ1](FZ1-a-closed-copy-was-out-of-reach.md) | a closed local copy said that the ring was out of reach | fixed |  |
| [FJ10](FJ10-restored-survivors-forget-their-halt.md) | survivors that went back to before their halt let the replaced generation serve | **open** | `TestRestoredSurvivorsDoNotBringBackTheReplacedGeneration` |
| [FJ11](FJ11-restored-voters-blame-missing-peers.md) | restored voters that could not catch up did not say so | fixed | `TestRestoredVotersThatCannotCatchUpBlameNoMissingPeer` |
| [FJ13](FJ13-a-restart-brings-the-wait-back.md) | a restart just after an accepted outage brought the wait back | fixed | `TestAnAcceptedOutageOutlastsARestartOnceTheArcHasServed` |
| [G1](G1-kept-complaints.md) | a liar kept complaints, and took the role back from every successor | fixed | `TestKeptComplaintsDoNotGiveALiarTheRoleForEver` |
| [G2](G2-ballast.md) | one large pending entry excused a censor | fixed | `TestLyingPeersCannotFillTheWindowForAppsWrites` |
| [G3](G3-no-receipts.md) | a coordinator committed every write and let none have a receipt | fixed | `TestACoordinatorThatLetsNoReceiptBeMadeIsReplaced` |
| [G4](G4-misdating.md) | a coordinator dated every write as late or early | fixed | `TestACoordinatorThatLeapsInEmptyBlocksIsReplaced` |
| [G7](G7-arcs-apart-in-time.md) | reads across arcs failed after clocks had been ahead (also P4) | fixed | `TestClocksThatWereAheadForHoursLeaveNothingBroken` |
| [GW1](GW1-group-delete-ignored-its-id.md) | a group's `DELETE` ignored its `Idempotency-Key` | fixed | `TestAGroupsDeleteRefusesARequestID` |
| [GW2](GW2-list-inherited-a-hidden-expiry.md) | a new Redis list inherited a hidden expiry (also V20) | fixed | `TestAScriptsNewListDoesNotInheritAnEmptiedOnesExpiry` |
| [GW3](GW3-pcall-split-locals.md) | after a caught error, a script's functions wrote to copies of its locals (also V21, M1) | fixed | `TestEverydayScriptsGiveWhatRedisGives` |
| [GW4](GW4-stopped-script-committed-half.md) | a script that was stopped at its limit committed half of its writes | fixed | `TestNoPcallHidesALimitOrARefusal` |
| [GW5](GW5-plain-lua-stored-other-values.md) | plain Lua stored other values than in Redis (also V22, M3, M4, M5, M6, M7) | fixed | `TestEverydayScriptsGiveWhatRedisGives` |
| [GW6](GW6-set-erased-a-collection.md) | Redis's `SET` erased a collection | fixed | `TestASetDoesNotEraseACollection` |
| [GW8](GW8-stop-cut-off-a-script.md) | a stopping gateway cut off a script, and then applied it | fixed | `TestAScriptThatWaitsInLineHasOnlyOneTimeout` |
| [GW9](GW9-failed-watch-dropped-a-later-exec.md) | a failed `WATCH` silently dropped a later `EXEC` | fixed | `TestAnExecAfterAFailedWatchDoesNotRunUnguarded` |
| [GW10](GW10-last-of-two-flags-won.md) | of two `--prefix`, `--keep` or `--ttl`, the last won | fixed | `TestAnOwnersSlipsLoseNothing` |
| [H1](H1-copy-in-memory.md) | a first copy stayed in memory | fixed | `TestACopyDoesNotStayInMemory` |
| [H2](H2-halts-in-the-other-half.md) | a recovery of one half halted sleepers in the other (also K18) | fixed | `TestARecoveryOfOneHalfHaltsNobodyInTheOther` |
| [H3](H3-retired-generation.md) | voters with a recovery's checkpoint entered the old generation | fixed | `TestAVoterWithTheCheckpointDoesNotEnterTheOldGeneration` |
| [HE1](HE1-a-read-lost-its-age.md) | a read across busy arcs lost its age when it turned to locks | fixed | `TestNoReadSeesPartOfATransaction` |
| [HE2](HE2-a-first-read-of-busy-arcs-is-slow.md) | a first read of two busy arcs takes most of its time | **open** | `TestAFirstReadOfTwoBusyArcsLeavesMostOfItsTime` |
| [HE3](HE3-a-survey-fetched-every-lineage.md) | a survey of the ring fetched every arc's whole lineage | fixed | `TestAViewOfTheWholeRingFetchesNoLineage` |
| [HO1](HO1-swinging-budget.md) | a swinging budget copied an arc again at every swing | fixed | `TestASwingingBudgetDoesNotBringBackAnArcThatWasShedAlone` |
| [HO2](HO2-a-voter-that-is-back.md) | a voter that had copied again counted as absent, for up to as long again | fixed | `TestAVoterThatHasCopiedAgainIsSoonHeard` |
| [HO3](HO3-handoff-to-laggards.md) | a handoff to peers that lagged put the whole arc out of reach | fixed, with a limit | `TestNewVotersGetInFromTheOldVotersDisksAlone` |
| [HO4](HO4-restart-after-a-handoff.md) | a restart just after a handoff put the whole arc out of reach (also SA3) | fixed | `TestNewVotersGetInFromTheOldVotersDisksAlone` |
| [HO5](HO5-phones-beside-a-spent-server.md) | phones could not restart once the public voter had spent its traffic (also FD3, FD4) | fixed | `TestPhonesCanRestartBesideAPublicVoterThatOffersNothing` |
| [HO6](HO6-a-peer-knew-only-leavers.md) | a peer that restarted after a handoff knew only peers that had left (also CR8) | fixed | `TestAPeerThatRestartsAfterAHandoffFindsItsNewFellows` |
| [HO7](HO7-a-copy-holds-up-votes.md) | a piece of a copy holds up a slow voter's votes | **open** | `TestAnArcServesWhileASlowVoterSuppliesACopy` |
| [HO8](HO8-a-past-burst-kept-a-relayed-coordinator.md) | a past burst kept the role with a coordinator that needs relays | fixed | `TestAPublicVoterGetsTheRoleBack` |
| [J1](J1-money-seemed-lost-after-a-stall.md) | money seemed to be lost after a stall | fixed | `TestSpreadRunSurvivesTheKillingOfAHost` |
| [J3](J3-a-share-could-lose-a-log-unnoticed.md) | where directories cannot be synced, a power cut could take a log unnoticed | fixed | `TestALogWhoseNameCouldNotBeSyncedIsMissedAfterAPowerCut` |
| [J4](J4-a-logs-end-lost-in-a-power-cut.md) | a power cut that took the mark and the log's end passed for a crash | fixed | `TestOnlyAWitnessInMemoryVouchesForADisk` |
| [J5](J5-released-data-of-another-history.md) | a scout let released data go that might be the last of a history | fixed | `TestReleasedDataOfAnotherHistoryGoesOnlyOnItsOwnersWord` |
| [J6](J6-back-in-a-history-that-it-left.md) | a peer could vote again in a history that it had left, without counting as wiped | fixed | `TestAPeerThatReturnsToAHistoryInWhichItVotedIsBlank` |
| [J11](J11-a-denied-write-could-apply.md) | a member's `denied` write could apply when its grant returned | fixed | `TestAWriteThatWasDeniedDoesNotApplyWhenTheGrantReturns` |
| [J12](J12-reanchoring-from-restored-peers.md) | a steward who reached only stray peers anchored a serving arc again | fixed | `TestTheLastSignerDoesNotAnchorAgainAnArcThatServes` |
| [J13](J13-wiped-voter-is-lured.md) | retired keys can borrow the signature of a wiped voter | **open** | `TestAWipedPeerRemembersTheNewestCheckpoint` |
| [J14](J14-first-write-under-the-old-secret.md) | after a removal, each client's first write went out under the old secret | fixed | `TestNoWriteThatBeginsAfterARemovalIsSentUnderTheOldSecret` |
| [J15](J15-a-receipt-named-no-currency.md) | a payment's receipt did not name its currency | fixed | `TestAPaymentsReceiptIsOfOneCurrency` |
| [J16](J16-a-late-answer-hides-a-revocation.md) | a late answer could hide a revocation from a rekeyed client | fixed | `TestALateAnswerHidesNoRevocation` |
| [J17](J17-overruled-newcomer-invites.md) | a newcomer whose change of council was overruled was said to admit apps | fixed | `TestAChangeOfCouncilThatAnotherOverrulesFails` |
| [J18](J18-forty-splits-made-a-snapshot-spin.md) | an arc that had split 40 times made a snapshot spin | fixed | `TestAnArcThatHasSplitFortyTimesIsRefusedAtOnce` |
| [J19](J19-old-clients-had-no-budget.md) | old clients were answered outside any budget | fixed |  |
| [J20](J20-a-backup-device-holds-writes.md) | a backup device can hold its app's writes back | **open** | `TestABackupDeviceCannotHoldItsAppsWritesBackForGood` |
| [J23](J23-a-crowd-of-first-contacts.md) | a crowd of first contacts stopped arcs on slow lines | fixed | `TestACrowdOfFirstContactsStopsNoArc` |
| [J24](J24-too-little-cpu.md) | a ring with far too little CPU answers almost nothing | **open** | `TestARingWithFarTooLittleCPUAnswersWhatItCan` |
| [J27](J27-an-arc-waits-for-a-copy.md) | an arc waits for a newcomer's copy, though its old voters are back | fixed | `TestAnArcWaitsForNoCopyOnceTheVotersThatCopiersReplacedAreBack` |
| [J28](J28-an-app-with-no-room-was-never-refused.md) | an app with no room for a refusal's mark got no verdict | **open** | `TestAWriteThatAnArcFarAheadDatedIsWithdrawnWithoutThatArc` |
| [J30](J30-halts-and-seats-nobody.md) | `recover` halted survivors of which none could coordinate | fixed | `TestRecoverHaltsNobodyIfNoSurvivorCouldCoordinate` |
| [J32](J32-a-learner-advised-recovery.md) | a learner that had missed handoffs advised `recover` | fixed | `TestALearnerWhoseVotersHaveAllLeftAdvisesNoRecovery` |
| [J34](J34-an-ended-era-stopped-writes.md) | an era that had ended stopped a client's writes across arcs | fixed | `TestAnEraThatHasEndedStopsNoWriteWithAnArcThatIsAhead` |
| [J35](J35-faults-in-the-middle-of-opening.md) | a fault in the middle of opening left work running | fixed | `TestAPausedHoldingThatFaultsAsItReopensMakesOneCopy` |
| [J37](J37-setup-gave-up-on-a-slow-peer.md) | `setup` gave up on a peer that was slow to start | fixed | `TestSetupWaitsForAPeerThatIsSlowToStart` |
| [J38](J38-pauses-break-settles.md) | `settles` breaks on machines that pause (also CO1) | fixed | `TestAnArcSettlesThoughItsMachinesPause` |
| [J39](J39-a-cut-locks-reachable-keys.md) | in a cut, keys whose own arc serves are refused | **open** | `TestACutFailsNoRequestWhoseSuperMajorityIsInReach` |
| [J40](J40-slow-seated-copies.md) | seated copies take longer than their lines need | fixed | `TestAnArcSettlesWithNoVoterCopyingAfterAQuarterIsLost` |
| [J41](J41-pauses-fail-a-busy-account.md) | a busy account fails on machines that pause | fixed | `TestABusyAccountIsServedThoughItsMachinesPause` |
| [J44](J44-dead-voters-among-phones.md) | an arc among phones keeps dead voters past the minute | **open** | `TestAnArcAmongMostlyPhonesReplacesItsLostVotersInAMinute` |
| [J45](J45-a-crowds-flood-fails-another-app.md) | a flood from many clients fails another app's writes | **open** | `TestAFloodFromManyClientsStopsNoOtherApp` |
| [J46](J46-a-reads-locks-outlast-an-outage.md) | a read's locks stay in sound arcs while another is out | fixed | `TestAReadLeavesNoLockIfAnotherArcGoesOutAfterItsProbe` |
| [J47](J47-audits-fail-payments.md) | heavy audits fail some payments | **open** | `TestAuditsFailNoPayment` |
| [J49](J49-lying-standbys-keep-a-dead-voter.md) | lying standbys kept a dead voter seated | fixed | `TestFourLyingStandbysCannotKeepADeadVoterSeated` |
| [J50](J50-rare-failures-in-sweeps.md) | rare failures in sweeps | **open** | `TestANewcomerAmidMuchChurnGetsItsVote` |
| [J51](J51-group-export-beside-deletions.md) | a limited device could not export its group while others saw deletions | fixed | `TestALimitedDeviceExportsItsGroupWhileOthersSeeDeletions` |
| [J54](J54-faults-that-the-checkers-passed.md) | faults that the checkers passed (also J55, J56 and J57) | fixed | `TestKeysExpire` |
| [J61](J61-unwanted-receipts-are-sent.md) | large answers that nobody waits for are still sent | fixed | `TestAnswersThatNobodyWaitsForAreTakenBack` |
| [K1](K1-stale-anchor.md) | one stale or lying holder got an arc anchored out of reach | **open** | `TestOneLiarCannotHaveAnArcAnchoredOutOfReach` |
| [K2](K2-late-drafts.md) | a draft that was signed late, or on a fast clock, stranded its arc | fixed | `TestADraftThatIsSignedLateLeavesItsArcProvable` |
| [K3](K3-old-disks.md) | restored homes outvoted the holders that had the saved writes | **open** | `TestAnArcWhoseHomesAreAllRestoredRefusesUntilItIsRecovered` |
| [K4](K4-recovery-forgets-lost-writes.md) | a recovery made peers forget that they had lost writes | fixed | `TestRestoredDataIsNotTrustedAgainAfterARecovery` |
| [K5](K5-silent-voters.md) | `revoke` destroyed an arc that was silent at that moment | fixed | `TestRevokingTheVotersOfASilentArcIsRefused` |
| [K6](K6-unpublished-recovery.md) | a recovery that was never published unseated the one that served | fixed | `TestAnUnpublishedRecoveryDoesNotUnseatTheOneThatServes` |
| [K7](K7-swallowed-revocation.md) | one liar could swallow a revocation | fixed | `TestOneLiarCannotSwallowARevocation` |
| [K8](K8-silent-half.md) | one silent arc blocked every revocation | fixed | `TestOneSilentArcHoldsUpNoRevocation` |
| [K9](K9-long-chain.md) | the chain of checkpoints outgrew a message | fixed | `TestARevocationCanBePublishedAfterThreeStewardsHaveLeft` |
| [K10](K10-huge-drafts.md) | a draft for 4,096 arcs took gigabytes | fixed | `TestARevocationsDraftIsSmallHoweverOldTheAnchors` |
| [K11](K11-councils-merge.md) | checkpoints that missed each other did not merge across a change of council | fixed | `TestARevocationOutlastsAChangeOfCouncilThatMissedIt` |
| [K12](K12-ready-then-gone.md) | a peer left after it had signed that it was ready | fixed |  |
| [K13](K13-no-public-survivor.md) | an arc whose public members were all gone could not be brought back | fixed | `TestAnArcWhoseOnlyPublicVoterDiedCanBeBroughtBack` |
| [K14](K14-old-cohort-returns.md) | after `--accept-loss`, the old cohort confirmed writes that were thrown away | fixed | `TestAReplacedCohortConfirmsNothingAfterALongOutage` |
| [K15](K15-idle-apps.md) | old app files were locked out once the peers had newer stewards' cards | fixed | `TestAnIdleAppConnectsOnceEveryPeerHasANewStewardsCard` |
| [K16](K16-lost-admission-key.md) | a lone steward who lost `admission.json` could never govern again | fixed | `TestALoneStewardWhoLosesHerAdmissionKeyCanReplaceIt` |
| [K19](K19-staged-values.md) | the purge missed values that a copy staged | fixed | `TestAPurgeErasesWhatACopyOnceStaged` |
| [K20](K20-set-aside-stores.md) | a set-aside store was never erased, and an empty one replaced it | fixed |  |
| [K21](K21-leavers-cards.md) | `checkpoint --council` voided good cards unasked | fixed | `TestAStewardsLeavingVoidsNoCardUnasked` |
| [K22](K22-passing-faults.md) | two passing faults were taken for damage | fixed |  |
| [KN2](KN2-stock-client-added-twice.md) | a stock Redis client added twice | fixed | `TestAPipelineIsAnsweredWithinTheTimeoutUnlessItsLibraryWaits` |
| [KN3](KN3-a-crash-forgot-a-write.md) | a crashed client's next run missed its write (also GW7, CL3) | fixed | `TestACrashForgetsNoWriteThatMayStillApply` |
| [KN4](KN4-late-import-undid-a-delete.md) | a killed import brought back a deleted key | fixed | `TestAnImportMakesNoKeyWithoutAMark` |
| [KN5](KN5-full-and-then-applied.md) | a write applied after its only answer was `full` | fixed |  |
| [KN6](KN6-import-took-a-stump.md) | an import extended an app's own list, and took a file's first line for all of it | fixed | `TestAnAppsOwnEditIsNotTakenForAnImportsMark` |
| [KN7](KN7-partial-export-replaced-the-whole-one.md) | a damaged partial export replaced the only whole one (also J9) | fixed | `TestADamagedPartialExportReplacesNoWholeOne` |
| [KN8](KN8-write-off-stops-another-arc.md) | a write-off stopped another arc (also J29) | fixed | `TestAWriteOffStopsNoOtherArc` |
| [KN9](KN9-mistyped-file-overwrote-a-key.md) | a mistyped file overwrote a sound key while another arc was out (also J8) | fixed | `TestAnEmptyAppsVerdictLetsNoMistypedFileOverwriteAKeyWhileAnArcIsOut` |
| [KN10](KN10-sound-counter-left-the-export.md) | a sound counter dropped out of exports | fixed | `TestAFileThatIsLostLaterHidesNoNameThatItCouldRead` |
| [KN11](KN11-an-overtaken-revocation-misses-arcs.md) | a revoked key goes on writing in arcs that heard of a raised threshold first | **open** | `TestACapturedArcCannotSpreadAFormerCouncilsCheckpoint` |
| [KN12](KN12-no-steward-left.md) | two stewards put each other out, and none was left (also J22) | fixed | `TestTwoStewardsCannotPutEachOtherOut` |
| [KN13](KN13-restored-steward-recovers-twice.md) | a steward whose directory is restored could recover an arc twice, which lost one side's writes | fixed | `TestARestoredStewardCannotRecoverAnArcTwice` |
| [KN14](KN14-leaving-with-a-seat.md) | `leave` succeeded on a wiped peer that still had a seat (also FD1) | fixed | `TestAWipedPeerThatReachesNoneOfItsFellowsHasNotLeft` |
| [KN15](KN15-a-voter-passes-its-capacity.md) | a voter that nobody relieves passes its capacity (also J26) | **open** | `TestAVoterThatNobodyRelievesKeepsNearItsCapacity` |
| [KN17](KN17-sigterm-waited-for-a-hung-disk.md) | SIGTERM waited for a hung disk (also J31) | fixed | `TestAPeerThatIsToldToStopDoesSoThoughItsDiskHangs` |
| [KN18](KN18-clients-miss-a-recovery.md) | clients never learned of a recovery that had a lower number than their checkpoint (also J7) | fixed | `TestClientsLearnOfARecoveryWithALowerNumberThanTheirCheckpoint` |
| [L1](L1-whole-lineages.md) | with an old checkpoint, transfers stopped the ring (also T9) | fixed | `TestTransfersWorkAMonthAfterTheLastCheckpoint` |
| [L2](L2-dead-writes.md) | writes that had timed out kept an arc down | fixed | `TestAClientWithASlowClockCanBeginWithALargeWrite` |
| [L3](L3-stale-requests.md) | after an overload a ring answered nothing at half of its capacity | fixed | `TestAFloodOfRequestsHoldsUpNoVoterAndNoOtherApp` |
| [L4](L4-busy-failover.md) | one power loss made a busy arc depose every successor | fixed | `TestABusyArcOutlivesItsCoordinator` |
| [L5](L5-deadlock-waits.md) | a few busy keys stalled for good | fixed | `TestTransfersAndAuditsOfFifteenAccountsDoNotStall` |
| [L6](L6-burst-of-large-writes.md) | a burst of large writes killed peers with 1 GB | fixed | `TestMessagesThatWaitForTheLoopStayWithinTheBudget` |
| [L8](L8-dead-writes.md) | a client sent writes for 100 s after their timeouts | fixed | `TestAClientStopsSendingWritesThatHaveTimedOut` |
| [L9](L9-growing-lists.md) | a long list that kept growing could not be read or watched (also T14) | fixed | `TestAListsMarkChangesWithAllButAppends` |
| [L10](L10-slow-voter.md) | a voter on a slow line was sent the same blocks many times over | fixed | `TestASlowVoterFetchesWhatItMissedOnce` |
| [L11](L11-dead-replies.md) | a large value could not be read for minutes after a burst of gets | fixed | `TestALargeValueCanBeReadAgainAfterABurstOfGets` |
| [LD1](LD1-a-known-crowd-delays-a-write.md) | a crowd that knew its arcs could time out another app's write | fixed | `TestACrowdThatKnowsTheArcsStopsNone` |
| [LK1](LK1-evidence-in-another-order.md) | true evidence in another order stopped an arc's writes for good | fixed | `TestTwoFailuresInEitherOrderLeaveCoordinatorAndVotersTheSame` |
| [LK2](LK2-one-message-held-a-peer.md) | one message held a peer's loop for minutes | fixed | `TestAGateCopiesNoOversizedHeaderForEachTransaction` |
| [LK3](LK3-the-door-amplified.md) | a door sent an unproved address three times what it got | fixed | `TestADoorSendsAnUnprovedAddressLessThanItGot` |
| [LK4](LK4-decoding-ran-a-peer-out-of-memory.md) | one app ran a 1 GB peer out of memory | fixed | `TestMessagesThatSwellAreDecodedOnlyAsThereIsRoom` |
| [LN1](LN1-one-peer-took-every-role.md) | on one network, one peer took every arc's role | fixed | `TestAPeerIsLocalOnlyWhileAllThatItSendsToAreNear` |
| [LO1](LO1-reads-wait-for-the-word.md) | reads wait for the payer's word | **open** | `TestAWarmAccountsReadersWaitOnlyAsLongAsItsArcsNeed` |
| [M2](M2-a-pattern-ended-the-gateway.md) | one pattern ended the gateway, and others escaped a script's limits (also M8, J36, D12, V27) | fixed | `TestNoPcallHidesALimitOrARefusal` |
| [M9](M9-a-client-spun-after-a-suspension.md) | a client on iOS would spin after its app was suspended | fixed | `TestAClientWhoseSocketIsTakenBackNeitherSpinsNorStops` |
| [M10](M10-a-door-inflated-a-message.md) | under Node, a door could inflate a message a thousandfold, and delay exit | fixed |  |
| [M11](M11-the-package-left-the-old-program.md) | the package did not upgrade a peer that `setup` had installed | fixed | `TestThePackageUpgradesAPeerThatSetupInstalled` |
| [M12](M12-windows-never-saw-a-full-disk.md) | a full disk was not known as such on Windows | fixed | `TestWindowsOwnCodeMeansAFullDiskThereAlone` |
| [M13](M13-a-stock-client-resent.md) | a stock Redis client applied a write twice after a stall of a second | fixed | `TestAResendAfterTheLibrarysTimeoutIsNotApplied` |
| [M14](M14-browsers-refuse-some-ports.md) | browsers refuse some ports, so such a peer was no door | fixed | `TestStatusSaysIfBrowsersRefuseThePort` |
| [M15](M15-logging-out-deleted-the-witness.md) | logging out deleted the witness | fixed | `TestAWitnessGoesWhereLoggingOutLeavesItButAnOldOneIsKept` |
| [ME1](ME1-two-kinds-of-stored-key-met.md) | one put by any app stopped an arc (also D1) | fixed | `TestAGroupNamedLikeAMembersSpendingIsAGroupLikeAnyOther` |
| [ME2](ME2-a-get-ended-peers.md) | a get ended peer processes (also D2) | fixed | `TestJunkInAnyRecordIsOnlyItsArcsFault` |
| [ME3](ME3-a-resend-was-told-that-it-failed.md) | the resend of a saved payment was told that it had failed | fixed | `TestAResendGetsItsFirstOutcomeThoughTheRightsHaveGone` |
| [ME4](ME4-another-note-was-a-resend.md) | a payment with another note was confirmed, and never made | fixed | `TestAPaymentWithAnotherNoteIsNoResend` |
| [ME6](ME6-a-device-took-a-pass.md) | a backup device could take a member's pass | fixed | `TestOnlyItsLinkOpensAnInvitation` |
| [ME7](ME7-past-its-budget-a-member-hung.md) | past its budget, a member's writes hung | fixed | `TestPastItsBudgetAMemberIsToldFullAndItsRefusalsTakeNoRoom` |
| [ME8](ME8-two-members-passed-any-budget.md) | two members could pass any budget | fixed | `TestTakingOverAnothersKeyCountsAgainstTheBudget` |
| [ME9](ME9-a-member-used-up-anothers-budgets.md) | a member could use up another's budgets (also D3) | fixed | `TestOnlyASignedStepBillsAMember` |
| [ME10](ME10-a-new-grant-forgot-what-was-stored.md) | a new grant or a restore forgot what a member had stored (also BK8, D6) | fixed | `TestANewGrantRemembersWhatItsMemberHasStored` |
| [ME11](ME11-the-owner-was-denied.md) | the owner's own write was `denied` | fixed | `TestAnOwnerThatUsesManyGroupsIsNeverDenied` |
| [ME13](ME13-a-lost-file-locked-members-out.md) | after `--other-file-lost`, members could not get back in | fixed | `TestMembersGetBackInAfterTheFileThatResetOneIsLost` |
| [ME14](ME14-books-read-in-two-steps.md) | a balance and its history seemed to differ by 1 | fixed | `TestAMemberLocksOnlyWhatItMayWrite` |
| [ME15](ME15-a-word-that-nothing-follows.md) | a member's payment sent the payee's arc a useless message | fixed | `TestBusyMembersPaymentsStillReachThePayeeLast` |
| [MS90](MS90-a-hosts-disk-capped-declared-data.md) | a host's disk capped the room for declared data | fixed | `TestDeclaredDataNeedsNoRealRoom` |
| [MS91](MS91-health-sees-one-uplink.md) | `health` saw only the coordinator's machine | fixed | `TestHealthNamesFullUplinksThoughTheCoordinatorsIsIdle` |
| [N1](N1-claimed-shards.md) | one packet made a peer allocate 258 MB | fixed | `TestOnePacketTakesMemoryInProportionToItsSize` |
| [N2](N2-table-of-messages.md) | a session's table of messages escaped the bound | fixed | `TestASessionKeepsNoMemoryThatItIsNotChargedFor` |
| [N3](N3-junk-checkpoints.md) | unsigned checkpoints stopped a peer for half a minute | fixed | `TestUnsignedCheckpointsCostLittleToRefuse` |
| [N4](N4-compressed-frames.md) | compressed answers took eight times what was counted | fixed | `TestAnswersThatCompressWellStayWithinTheBoundOnMemory` |
| [N5](N5-goodbye.md) | an app that said goodbye escaped eviction | fixed | `TestAnAppThatSaysGoodbyeAndReadsNothingDoesNotStopCopiesToOthers` |
| [N6](N6-links-by-card.md) | connections were not charged to a card | fixed | `TestOneAppsConnectionsDoNotCloseAnothers` |
| [N7](N7-narrow-paths.md) | a path that drops full packets was never given up (also P2) | fixed | `TestTCPCarriesWhatAPathOfSmallPacketsCannot` |
| [N8](N8-slow-receivers.md) | slow receivers held up everyone | fixed | `TestASlowReceiverIsNotSentManyTimesWhatItsLineTakes` |
| [N9](N9-dead-addresses.md) | clients and new files were left with dead addresses | fixed | `TestABusyClientFollowsPeersThatMoveOneByOne` |
| [N10](N10-answers-due.md) | a client closed links on which answers were due | fixed | `TestAClientKeepsTheLinksOnWhichAnswersAreDue` |
| [N11](N11-bystander.md) | a liar could aim a peer's traffic at any address | fixed | `TestAnAdvertisedAddressThatNeverAnswersGetsLittle` |
| [N12](N12-phone-after-new-keys.md) | a phone stopped keeping its session open | fixed | `TestAPeerBehindNATStaysWithinReachAfterABusyChangeOfKeys` |
| [N13](N13-full-buffer.md) | sending a datagram could stop the loop for 3 s | fixed | `TestHostsThatAreOffDoNotStopTheLoop` |
| [N14](N14-stalls-without-udp.md) | peers that need TCP stalled, and were dialled again late | fixed | `TestAPeerWhoseDatagramsOnlyLeaveIsReachedWithoutStalls` |
| [N15](N15-expired-session.md) | an expired card kept its UDP session | fixed | `TestAnExpiredCardLosesItsSession` |
| [N16](N16-forged-welcome.md) | one forged Welcome spoilt a handshake | fixed | `TestAForgedWelcomeDoesNotSpoilTheTrueOne` |
| [N17](N17-finished-answers.md) | finished answers were kept behind an unfinished one | fixed | `TestAnswersThatHaveArrivedAreNotKept` |
| [N18](N18-open-files.md) | connections took the store's descriptors (also L7) | fixed | `TestConnectionsLeaveTheStoreItsFiles` |
| [N20](N20-lying-reports.md) | two lying cards held a peer's uplink at 0.5 Mbit/s | **open** | `TestTwoCardsCannotSlowAPeersUplink` |
| [NE1](NE1-the-labs-pages-took-a-round-trip-more.md) | the lab's real pages took a round trip more than real ones | fixed | `TestAWrappedPeerStillAnswersLookupsInAHandshake` |
| [NE2](NE2-an-entry-gave-up-on-a-far-arc.md) | an entry among near peers gave up on a far arc | fixed | `TestAnEntryAmongNearPeersWaitsForAFarArc` |
| [OP1](OP1-order-carries-a-recovery.md) | the recovery of one arc published another's abandoned one | fixed | `TestNoOrderCarriesAnUnpublishedRecovery` |
| [OP2](OP2-one-put-spoilt-every-backup.md) | one put by a limited device made every backup unrestorable | fixed | `TestAKeyThatIsNamedLikeARecordSpoilsNoBackup` |
| [OP3](OP3-a-peer-took-its-owners-files.md) | a peer overwrote and erased its owner's files (also CR3, FC5) | fixed | `TestNoHomeIsMadeOverItsOwnersFiles` |
| [OP4](OP4-unbalanced-exports.md) | after a recovery that lost half of a payment, exports succeeded and none could be imported | fixed | `TestAnExportWhoseBalancesDoNotAddUpFailsAndCanStillBeImported` |
| [OP5](OP5-rivals-repeat-versions.md) | two recoveries of one arc gave out the same versions | fixed | `TestTheLosersClientsAndHoldersFollowWhicheverRecoveryStartsHigher` |
| [OP6](OP6-forked-holder-has-no-way-out.md) | the holder of another history could neither be recovered from nor rejoin | fixed | `TestAForkedHolderShowsItsOwnCohortAndCanRejoin` |
| [OP7](OP7-another-steward-lifts-a-quota.md) | another steward's plain `admit` lifted an app's quota | fixed | `TestAnotherStewardLiftsNoQuotaUnasked` |
| [OP8](OP8-old-revocation-stops-an-arc.md) | `invite` published an old revocation, and stopped an arc | fixed | `TestAnUnpublishedRevocationIsCountedAgainBeforeItIsHandedOn` |
| [OP9](OP9-silence-let-a-loss-out.md) | a stale recovery with loss was published while its arc was out of the steward's reach | fixed | `TestALossyRecoveryIsNotHandedOnWhileItsArcIsSilent` |
| [OV1](OV1-a-window-grew-while-late.md) | the window of blocks grew while they were late | fixed | `TestALittleWorkTakesNoCreditForWhatEndsJustBeforeIt` |
| [OP10](OP10-any-checkpoint-ends-a-lapse.md) | any checkpoint ended the wait of voters that had been replaced | fixed | `TestACheckpointEndsTheWaitForAMemberThatIsGone` |
| [OP11](OP11-recover-picks-a-history.md) | `recover` gave up a second history without `--accept-loss` | fixed | `TestRecoverDoesNotCallTheChoiceOfOneHistoryLossless` |
| [OP12](OP12-a-denied-account-was-listed.md) | after a restore, the roster showed an account that its member was denied | fixed | `TestTheRosterShowsAnAccountThatARestoreLeavesUnusable` |
| [OP13](OP13-a-split-raised-the-rules.md) | a split in mid-upgrade raised the rules over old voters | fixed | `TestASplitRaisesNoRulesOverVotersThatCannotRunThem` |
| [OP14](OP14-released-halves-stayed-out.md) | halves that voters of version 0.4 had released stayed out after the upgrade | fixed | `TestHalvesThatOldVotersReleasedServeOnceThoseAreUpgraded` |
| [OP15](OP15-the-months-file-kept-a-peer-from-going-back.md) | a peer with `--monthly-traffic` did not start when it was put back on 0.4 | fixed |  |
| [OP16](OP16-a-stale-card-set-the-quota.md) | a steward's plain `admit` went by a card that was out of date (also OP17) | fixed | `TestAnotherStewardLiftsNoQuotaUnasked` |
| [OP18](OP18-a-draft-dropped-an-accepted-outage.md) | a new draft replaced an unfinished `checkpoint --accept-outage` | fixed | `TestANewDraftDoesNotReplaceAnUnfinishedAcceptanceOfAnOutage` |
| [OP19](OP19-a-rekeyed-app-could-not-delete.md) | after a rekey, an app with members that was over its quota could not delete | fixed | `TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey` |
| [OP20](OP20-a-late-checkpoint-shut-clients-out.md) | a routine checkpoint that was published late shut clients out | fixed | `TestAClientAsksForAnAnchorThatItsCheckpointMissed` |
| [OP21](OP21-two-revocations-stopped-an-arc.md) | two stewards who each revoked one voter at once stopped an arc | **open** | `TestTwoRevocationsAtOnceStopNoArc` |
| [OP22](OP22-two-lost-rekeys-froze-groups.md) | after two lost rekeys, an app with members could write to none of its groups | fixed | `TestAnAppWithMembersCarriesOnAfterTwoLostRekeys` |
| [OP24](OP24-an-ended-key-was-never-repeated.md) | an ended admission key never reached those who had a change of council first (also OP23) | fixed | `TestAKeyThatWasEndedBesideARaisedThresholdIsEndedAgainByTheNextCheckpoint` |
| [OP25](OP25-a-restore-after-a-rekey-stopped.md) | after a rekey, a restore of an app that was over its quota deleted every balance and then failed | fixed | `TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey` |
| [OP26](OP26-a-restore-made-room-too-late.md) | a restore wrote members' records before it had made room | fixed | `TestARestoreMakesRoomBeforeItWritesMembersRecords` |
| [OP27](OP27-a-guarded-delete-is-full.md) | a delete across arcs under a made-up id is `full` | **open** | `TestAGuardedDeleteUnderAMadeUpIDIsServedFarOverTheQuota` |
| [OP28](OP28-one-voter-keeps-an-overtaken-quota.md) | a voter that alone had an overtaken quota refused the app's writes | fixed, with a limit | `TestAVoterThatAloneHasAnOvertakenQuotaStillVotesForTheApp` |
| [OP29](OP29-an-interrupted-restore-was-refused.md) | an interrupted restore that only just fitted was refused on every further run | fixed | `TestARestoreThatOnlyJustFittedIsResumed` |
| [OP30](OP30-an-accepted-outage-repeated-versions.md) | an accepted outage gave lost writes' versions out again | **open** | `TestDisksThatAreKnownToBeOldGiveNoVersionOutAgain` |
| [OP31](OP31-a-restore-could-not-put-accounts-back.md) | a restore took every account away, and could not put them back | fixed | `TestAccountsAndGrantsComeBackFewAtATimeWhereManyNeedTooMuchRoom` |
| [P3](P3-nearly-full-stalls.md) | a nearly full ring stopped for half a minute at a time | fixed, with a limit | `TestAWriteDoesNotWaitForTablesOnANearlyFullDisk` |
| [PC1](PC1-changes-never-caught-up.md) | `Sorted` never ended on a group that transfers kept busy (also TX8) | fixed | `TestAFollowerCatchesUpThoughPaymentsKeepItsGroupLocked` |
| [PC3](PC3-a-members-read-of-absent-keys.md) | a member could not read absent keys while the app deleted others | fixed | `TestAMemberReadsAbsentKeysWhileTheAppDeletesOthers` |
| [PC4](PC4-a-fresh-copy-kept-expired-keys.md) | a fresh copy of a group with many ttls kept expired keys | fixed | `TestALastPageWaitsForAnOverdueKeyAmongAnyNumberOfTTLs` |
| [PC5](PC5-a-failed-id-was-used-again.md) | a failed transfer's id was used again | fixed | `TestAFailureIsNoOutcomeWhileAnotherArcIsOut` |
| [PC6](PC6-a-watch-of-a-busy-list-was-silent.md) | a watch of a long list that was being edited gave nothing (also V24) | fixed | `TestAWatchOfALongQueueGivesNewsWhileAWorkerTakesFromIt` |
| [PC7](PC7-a-slow-clock-stopped-payments.md) | one coordinator's slow clock stopped members' payments out of its arcs | fixed | `TestAPaymentMayBeDatedByThePayeesArcThoughThePayersLags` |
| [PC8](PC8-wrong-clock-spent-an-invitation.md) | a wrong clock made `join` call a fresh invitation used | fixed | `TestAnInvitationLastsByTheRingsTime` |
| [PC9](PC9-a-write-lands-minutes-late.md) | while an arc's time lags, a write of unknown outcome can land minutes late | **open** | `TestFalseHintsCannotPutAnHonestClockOutOfBounds` |
| [PY1](PY1-a-probes-yes-was-taken-for-a-vote.md) | a transaction could commit with one arc's results empty | fixed | `TestManySeedsKeepEveryPromise` |
| [PC10](PC10-poster-could-not-remove-last-item.md) | over Redis, a poster could not remove its own item if that was the list's last | fixed | `TestAMemberWhoMayNotDeleteAListCanEmptyAndRefillIt` |
| [PC11](PC11-an-undone-leap-erased-new-keys.md) | after a short leap of the clocks was undone, a dated write erased its key | fixed | `TestAShortLeapThatIsUndoneMakesNoNewDateOverdue` |
| [PC12](PC12-the-owner-resent-a-members-id.md) | the owner's resend of a member's payment paid twice | fixed | `TestNoOtherFileResendsAnIDThatAMemberDrew` |
| [PC13](PC13-one-budget-refuses-anothers-value.md) | one group's budget refuses a value that is for another group | **open** | `TestOneGroupsBudgetDoesNotRefuseAnothersValue` |
| [PC14](PC14-an-undone-leap-denied-a-member.md) | after a leap of the clocks was undone, a member's payment was `denied` | fixed | `TestAWriteAfterAnUndoneLeapIsBornAfresh` |
| [PC15](PC15-a-wrong-clock-denied-an-id.md) | a member whose clock was 90 s fast was denied a request id | fixed | `TestAMemberWithAFastClockGetsARequestID` |
| [PC16](PC16-a-lookup-spared-the-probe.md) | a transfer late in an outage still froze its payer | fixed | `TestAnOldBlockThatOneHolderShowsSparesNoProbe` |
| [PC17](PC17-a-full-app-accepted-rival-rekeys.md) | an app at its quota accepted two rival rekeys | fixed | `TestARekeyIsNotAcceptedWithNoRoomToRecordIt` |
| [PC18](PC18-a-link-to-an-empty-mount-point.md) | a peer started although `data/` linked to a disk that was not mounted | fixed | `TestADiskThatIsNotMountedIsNotTakenForDamage` |
| [PC19](PC19-a-reader-ignored-a-write-in-doubt.md) | a read-only device ignored a write in doubt that its memory had noted | fixed | `TestAClientAwaitsAWriteThatItCannotWithdraw` |
| [PC20](PC20-writers-took-each-others-loans.md) | writers at the quota took each other's loans | fixed | `TestWritersAtTheQuotaDoNotTakeEachOthersLoansForEver` |
| [PC21](PC21-quota-at-a-rekey.md) | the manual said that `admit` never lowers a quota | fixed |  |
| [PC22](PC22-a-push-of-512-was-refused.md) | one `RPUSH` of 512 items was refused | fixed | `TestOnePushTakesAsManyItemsAsACommandHasSteps` |
| [PC23](PC23-a-just-expired-invitation.md) | `join` with an invitation that had just expired gave a JSON error | fixed | `TestAnInvitationThatHasJustExpiredIsNotFound` |
| [PC24](PC24-a-wrong-clock-was-a-hidden-absence.md) | a voter whose clock was far out kept its seat unseen | **open** | `TestAVoterWithAWrongClockIsRelieved` |
| [PC25](PC25-a-fast-clock-voided-accepted-outages.md) | after one `--accept-outage` from a fast clock, later ones ended no wait | fixed | `TestAnOutageCanBeAcceptedAfterATryFromAFastClock` |
| [PC26](PC26-newcomers-with-wrong-clocks-stopped-an-arc.md) | newcomers with wrong clocks were seated, and stopped a sound arc | **open** | `TestNewcomersWithWrongClocksGetNoSeats` |
| [PC27](PC27-marks-of-made-up-apps-pass-the-room.md) | a captured arc with no app's key can fill its holders' disks | **open** | `TestACapturedArcWithNoAppsKeyCannotPassAHoldersBudget` |
| [Q1](Q1-checker-passes-a-hang.md) | the checker passed a ring that answered nothing | fixed | `TestTheCheckerFailsARingThatIsWellAndServesNothing` |
| [Q2](Q2-budgets-bounce.md) | `audit-budgets` kept its promises only because it stopped early | fixed | `TestAnArcGoesBackToAPeerThatShedItOnlyForChurn` |
| [Q3](Q3-busy-machines.md) | the role moved between equals, on some seeds | fixed | `TestBusyMachinesKeepTheirCoordinatorOnEverySeed` |
| [Q4](Q4-eased-checks.md) | checks that had been eased, and a `settles` that asked for the wrong thing | fixed | `TestANearerPeerWaitsOnlyIfItsCopyWasLate` |
| [Q5](Q5-what-ci-did-not-run.md) | what `.ci/run` did not run | fixed | `TestImportsPointDown` |
| [Q6](Q6-false-statements.md) | statements in the manual that were false | fixed | `TestACutDoesNotOverloadARingWithLittleCPUToSpare` |
| [Q7](Q7-claimed-copy.md) | a claimed copy bought a standby's place | fixed |  |
| [Q8](Q8-untested-guards.md) | no test reached the rules for a block that ends an epoch, or several other guards | fixed |  |
| [R1](R1-write-overtakes-doubt.md) | a pipelined write could overtake one of unknown outcome | fixed | `TestNoPipelinedWriteOvertakesOneInDoubt` |
| [R2](R2-old-app-files.md) | a mistyped app file of an earlier release | fixed | `TestAMistypedFileWithNoChecksumIsNoticed` |
| [R10](R10-endless-path.md) | a captured arc's lineage could condemn a store | fixed | `TestACapturedArcsEndlessPathStillDecodes` |
| [R11](R11-seats-in-two-halves.md) | a later seat in one half let retired keys go round another | fixed | `TestALaterSeatInOneHalfDoesNotLetAPathGoRoundAnother` |
| [R12](R12-junk-fills-holders.md) | a captured arc's real junk made other arcs full | fixed | `TestACapturedArcsJunkCannotFillAnother` |
| [R13](R13-untraced-results.md) | a former voter could refuse a true cohort's results | fixed | `TestAFormerVoterStillChecksTheResultsOfACohortThatItCannotTrace` |
| [R14](R14-voter-that-missed-its-seat.md) | retired keys could borrow the signature of a voter that missed its seat | fixed | `TestRetiredKeysCannotBorrowTheSignatureOfAVoterThatMissedItsSeat` |
| [R15](R15-pulls-that-fail.md) | three ways for the pull of a true lineage to fail | fixed | `TestSilentClientsCannotTakeEveryTurnOfAPull` |
| [R20](R20-trifling-coordinator.md) | a coordinator kept a dead voter seated by making only trifling changes | fixed | `TestACoordinatorCannotKeepADeadVoterByMakingOnlyTrifles` |
| [R21](R21-shed-and-forgotten.md) | an arc could still go back to a peer that shed it | fixed | `TestAnArcDoesNotGoBackToAPeerThatShedItAndRestarted` |
| [R22](R22-room-of-a-copy.md) | `settles` wanted a vote for a peer with no room | fixed | `TestAnArcThatIsBeingCopiedTakesItsWholeRoom` |
| [R23](R23-kept-reports.md) | a kept report got a stranger a place past nearer ones | fixed | `TestAKeptReportGetsNoStrangerAPlacePastNearerOnes` |
| [R24](R24-slow-newcomer-forgotten.md) | a slow newcomer lost its turn, and dropped its copy | fixed | `TestASlowNewcomerStaysInvitedWhileNoStrangerIsWanted` |
| [R25](R25-no-standby-left.md) | with no standby left, a seat waits for a copy | fixed, with a limit | `TestASeatIsFilledInTimeThoughAStormTookTheStandbys` |
| [R26](R26-endless-copiers.md) | strangers that never finished a copy held up a seat | fixed | `TestStrangersThatNeverFinishACopyDoNotHoldUpASeat` |
| [R27](R27-far-willing-peer.md) | a willing peer far from every voter was not found | fixed | `TestAWillingPeerIsFoundThoughItIsNoVotersNeighbour` |
| [R28](R28-standby-passed-over.md) | `settles` missed a standby that was passed over | fixed | `TestANearerPeerWaitsOnlyIfItsCopyWasLate` |
| [R29](R29-ages-by-unequal-clocks.md) | a client whose clock is ahead starves on busy keys | fixed | `TestEachReadOfBusyKeysGetsItsTurnThoughItsClockIsFast` |
| [R30](R30-shed-block.md) | a restart brought back a certificate whose block had been shed | fixed | `TestARestartDoesNotGoBackToAShedBlock` |
| [R31](R31-future-archive.md) | an archive that a fast clock had dated was never erased | fixed | `TestAnArchiveDatedByAFastClockIsStillErased` |
| [R32](R32-backups-of-an-earlier-epoch.md) | a holder gave up saved writes for a history that did not have them | fixed, with a limit | `TestAHolderKeepsItsHistoryHoweverOftenTheOtherHasChangedTerm` |
| [R33](R33-captured-half-halts-a-voter.md) | a captured half of an arc could halt voters of the other half | fixed | `TestACapturedHalfHaltsNobodyInTheOther` |
| [R40](R40-replaced-while-running.md) | voters that are written off while they run behind a cut confirm writes that are lost | **open** | `TestAcceptLossDoesNotReplaceASuperMajorityThatMayStillRun` |
| [R41](R41-restored-majority-wins-a-recovery.md) | a recovery chose many old disks over a few sound ones | fixed | `TestNoPlanLeavesOutABlockThatIsKnownToBeCommitted` |
| [R42](R42-client-forgets-standbys.md) | a running client never found an arc that was recovered from its standbys | fixed | `TestARunningClientFindsAnArcThatWasRecoveredFromItsStandbys` |
| [R43](R43-overtaken-recovery.md) | the last signature of a recovery threw away writes that were saved while the draft went round | fixed | `TestTheLastSignerRefusesARecoveryThatTheArcHasOvertaken` |
| [R44](R44-minority-vouches-for-itself.md) | a minority behind a cut kept its own seats from lapsing | fixed | `TestAMinorityCannotKeepItsOwnSeatsFromLapsing` |
| [R45](R45-stamp-on-waking.md) | a voter that woke for a moment noted that its arc was working | fixed | `TestABriefWakingDoesNotPutOffALapse` |
| [R46](R46-survey-by-the-wall-clock.md) | `checkpoint` waited for a silent arc by the wall clock | fixed | `TestAClockThatIsSetBackLengthensNoSurvey` |
| [R47](R47-last-copy-erased.md) | a set-aside store was erased when it was the last copy | fixed | `TestASetAsideStoreIsKeptWhileItsArcHasNoHolder` |
| [R50](R50-apps-that-shield-a-censor.md) | apps that sided with a censor kept a write from being timed | fixed | `TestAppsThatTakeTurnsCannotKeepAnothersWriteFromBeingTimed` |
| [R62](R62-arc-ahead-forgets-nothing.md) | an arc that stood at a future time erased no remembered value | fixed | `TestAnArcWhoseLeapHasSettledStillForgets` |
| [R63](R63-another-arcs-era.md) | another arc's era kept an attempt from a leap alive | fixed | `TestAnotherArcsEraDoesNotSaveAnAttemptFromALeap` |
| [R64](R64-recalls-in-a-block.md) | a recalled yes made an honest coordinator's block invalid | fixed | `TestAResultAboutTwoAttemptsSpoilsNoBlock` |
| [R65](R65-restless-backups.md) | backup finishers never paused on a busy arc | fixed | `TestABackupFinisherRestsBetweenTriesOnABusyArc` |
| [R66](R66-both-clocks-stop.md) | a resend applied twice when both clocks stopped before it was dated (also R67) | fixed | `TestAResendAppliesOnceIfBothClocksStopBeforeItIsDated` |
| [R67](R67-new-client-both-clocks.md) | a resend could apply twice if both of its machine's clocks stopped | fixed | `TestAResendByANewClientAppliesOnceIfItsClockIsFastAndBothStop` |
| [R68](R68-small-gets-behind-large.md) | an app's large gets stopped its small ones | fixed | `TestAnAppsSlowReadsLeaveRoomForItsSmallGets` |
| [R69](R69-exports-on-rules-4.md) | limits on reads stopped exports on rules 4 | fixed |  |
| [R70](R70-dropped-relays.md) | The queue of requests dropped what voters relayed | fixed | `TestABurstOfRelaysIsServedWholeAndInOrder` |
| [R71](R71-dials-behind-black-holes.md) | Addresses that never answer kept a small peer from dialling others | fixed | `TestAddressesThatNeverAnswerHoldUpOtherDialsOnlyAtFirst` |
| [R72](R72-no-room-for-a-stranger.md) | With few open files, a peer of a newer steward could never be checked | fixed | `TestTheSmallestMachineHasRoomToHearAStranger` |
| [R80](R80-former-council-and-one-arc.md) | a former council's keys and one captured arc could take the ring | fixed | `TestACapturedArcCannotSpreadAFormerCouncilsCheckpoint` |
| [R81](R81-strangers-card.md) | a stranger's card could go unchecked, and its frames were outside the budget | fixed | `TestAStrangersWholeCardIsCheckedOnceItsIssuerIsKnown` |
| [R82](R82-reanchoring-a-serving-arc.md) | `sign --reanchor` moved the anchor of an arc that was serving | fixed | `TestTheLastSignerDoesNotAnchorAgainAnArcThatServes` |
| [R83](R83-refused-value.md) | an old file can test guesses at a value whose request id was used before | fixed | `TestAnOldFileCannotTestGuessesAtAValueThatIsRefused` |
| [R84](R84-captured-way-in.md) | a captured arc that is a steward's only way in can swallow a revocation | fixed | `TestACapturedArcCannotSwallowARevocation` |
| [R85](R85-no-holder-left.md) | an arc with no holder left cannot be started again | **open** | `TestAnArcWithNoHolderLeftCanBeStartedAgain` |
| [R86](R86-mistyped-predecessor.md) | the app file's checksum left out its predecessors | fixed | `TestAWrongPredecessorIsNoticed` |
| [R87](R87-missed-revocation-and-sealing.md) | a rekeyed client did not hear of a revocation that its checkpoint had missed | fixed | `TestAClientHearsOfARevocationThatItsCheckpointMissed` |
| [R88](R88-publishing-to-one-half.md) | a steward could not publish to a half of the ring that had a former council's checkpoint | fixed | `TestAStewardPublishesToAHalfThatHasAFormerCouncilsCheckpoint` |
| [R90](R90-leave-after-pauses.md) | after the whole ring has paused, a handoff can wait for minutes | fixed | `TestLeavesEndAfterTheWholeRingHasPaused` |
| [R91](R91-busy-large-values.md) | five large values that kept changing stopped every export | fixed | `TestFiveLargeValuesThatKeepChangingDoNotStopAnExport` |
| [R92](R92-waiter-in-a-standstill.md) | a request that gave up keeps a key busy while its arc's time stands still | fixed | `TestRequestsThatGaveUpHoldNoKeyOnceALeapHasSettled` |
| [R93](R93-pause-uses-up-the-window.md) | a pause of the whole ring cost newcomers their votes | fixed | `TestAPauseOfTheWholeRingDoesNotCostANewcomerItsVote` |
| [RC1](RC1-restored-survivors.md) | a recovery from snapshots said that every saved write was kept | fixed | `TestVotersWhoseDisksMayHaveGoneBackAreNotSurvivors` |
| [RC2](RC2-a-mending-holder-said-it-had-nothing.md) | a holder that was mending its copy said that it had none | fixed | `TestAHolderThatIsMendingItsCopyDoesNotSayThatItHasNone` |
| [RC3](RC3-a-snapshot-between-two-seats.md) | a snapshot from between two seats raised no doubt | fixed | `TestASnapshotFromBetweenTwoSeatsMakesNoSurvivor` |
| [RC4](RC4-a-revocation-ended-the-wait.md) | revoking the last holder ended the wait for it | fixed | `TestRevokingTheLastHolderDoesNotEndTheWaitForIt` |
| [RC5](RC5-a-merge-dropped-an-accepted-outage.md) | a merge of checkpoints dropped an accepted outage | fixed | `TestNoCheckpointThatMissedAnAcceptedOutageDropsIt` |
| [RU1](RU1-a-resend-after-full-failed-its-check.md) | a write that was told `full` had used its id up | fixed, with a limit | `TestAFailureThatAnArcHasNoRoomForIsStillTheOutcome` |
| [RU2](RU2-an-idle-arc-kept-expired-keys-in-a-copy.md) | after an upgrade, an idle arc's changes kept an expired key | fixed | `TestALastPageHasAnIdleArcListTheTTLsOfEarlierRules` |
| [RU3](RU3-a-last-arc-was-asked-to-keep-an-id.md) | a member asked an arc of rules 6 to keep its id | fixed |  |
| [RV1](RV1-a-tied-change-of-council-is-not-sent.md) | a client can miss a change of council that tied with a revocation | fixed | `TestARevocationAndAChangeOfCouncilMergeWhicheverDigestIsLess` |
| [RV2](RV2-a-seats-copy-slows-writes.md) | a copy for an empty seat slows writes | **open** | `TestCopiesForEmptySeatsRaiseTheWriteP99ByATenthAtMost` |
| [R100](R100-retired-keys-halt-a-sleeper.md) | retired keys can keep a sleeper out for good | **open** | `TestASleeperThatRetiredKeysHaveFedRejoins` |
| [R101](R101-forgotten-commit.md) | a holder that crashed forgot that its last block was committed | fixed | `TestAHolderThatCrashesKnowsWhatItHadCommitted` |
| [R102](R102-newcomers-give-up-their-seats.md) | an outage during a handoff could stop an arc for good, with every voter up | fixed | `TestAnArcOutlivesOutagesAtEachStepOfAHandoff` |
| [R110](R110-backups-on-a-slow-link.md) | large values could not be exported or imported over a home link | fixed | `TestLargeValuesAndListsCrossASlowLink` |
| [R111](R111-status-page-in-a-browser.md) | the status page showed old data as fresh, and a mistyped token locked it | fixed | `TestThePageSaysThatItsGatewayHasFallenSilent` |
| [R112](R112-peer-that-never-joined.md) | a peer that reached nobody gave no warning | fixed | `TestANewPeerThatReachesNobodySaysSo` |
| [R120](R120-ids-in-a-standstill.md) | an arc that stands at a future time forgets no request id | **open** | `TestAnArcWhoseLeapHasSettledForgetsRequestIDs` |
| [R121](R121-last-of-a-quota.md) | keys that filled a quota to the brim did not always fit it again | fixed | `TestAnAppThatWasFullIsImportedWhole` |
| [R122](R122-reads-and-transfers-refuse-each-other.md) | reads and transfers on a few busy keys kept refusing each other | fixed | `TestAWriteKeepsReadersOffOnlyOnceItHasBeenRefusedOften` |
| [R130](R130-new-data-is-a-cause.md) | `settles` failed an arc whose voters new data had overfilled | fixed | `TestOnlyNewDataThatOverfillsAHolderStartsItsArcsClockAgain` |
| [R140](R140-answers-too-late.md) | a censor that answered only after the deadline kept its role | fixed | `TestACoordinatorThatAnswersAnAppOnlyTooLateLosesItsRole` |
| [R141](R141-censor-of-large-writes.md) | a coordinator that left out only large writes kept its role | fixed | `TestACensorOfLargeWritesLosesItsRole` |
| [R142](R142-slow-uplinks.md) | the role went round and round among voters with equally slow uplinks | fixed | `TestACoordinatorAsSlowAsTheOthersStays` |
| [R143](R143-retries-swamp-an-arc.md) | retries left an overloaded arc no time for writes | fixed | `TestAVoterThatRunsLateChecksNoMoreOfAFloodThanItCanRelay` |
| [R144](R144-idle-under-a-flood.md) | an overloaded arc stood idle | fixed | `TestGreedyAppNeitherStarvesOthersNorDeposesTheCoordinator` |
| [R145](R145-new-term-on-slow-disks.md) | on slow disks one change of term set off several | fixed, with a limit | `TestSlowCohortStopsBlamingItsCoordinators` |
| [R146](R146-slow-disks.md) | voters with slow disks deposed a coordinator for their own syncs | fixed | `TestAFloodIsRefusedUnsentOnceTheArcFallsBehind` |
| [R147](R147-large-writes-too-late.md) | a censor that answers large writes only after the deadline keeps its role | **open** | `TestACensorOfLargeWritesThatSparesWithdrawalsLosesItsRole` |
| [R150](R150-empty-blocks-pile-up.md) | a captured arc's empty blocks piled up | fixed | `TestACapturedArcsEmptyBlocksDoNotPileUp` |
| [R151](R151-long-lineages-in-memory.md) | a captured arc's lineage was kept once for each cohort | fixed | `TestACapturedArcsLineageCostsNoMoreMemoryThanItSends` |
| [R152](R152-splinters-swell-checkpoints.md) | a captured arc's splits swelled checkpoints | fixed | `TestACapturedArcCannotSwellACheckpoint` |
| [R153](R153-junk-takes-free-room.md) | a captured arc's junk keeps other arcs from finding holders | **open** | `TestACapturedArcCannotKeepAnotherFromFindingHolders` |
| [R154](R154-splinters-hold-back-anchors.md) | a captured arc held back the anchors of its siblings | fixed | `TestACapturedArcThatSplitsWithoutEndHoldsBackNoOtherAnchor` |
| [R160](R160-status-of-a-failing-store.md) | `Status` hung if the store failed during it | fixed | `TestStatusReturnsIfTheStoreFailsDuringIt` |
| [R161](R161-copy-at-80-kbit.md) | at 80 kbit/s a newcomer's copy never ended | fixed | `TestACopyAt80KbitIsNeverGivenUpAndEnds` |
| [R162](R162-forged-reset.md) | anyone who had seen a packet could end its session | fixed | `TestAForgedResetDoesNotEndASessionThatWorks` |
| [R163](R163-begun-replies.md) | replies that had begun to leave kept uplinks full for over a minute | fixed | `TestAnswersThatNobodyWaitsForAreTakenBack` |
| [R164](R164-waiting-requests.md) | requests that a peer had taken in were outside its budget | fixed | `TestAllOfAPeersArcsShareOneBudgetForWaitingWrites` |
| [R165](R165-peers-time.md) | any peer could take all of another's loop | fixed | `TestAPeersCostlyMessagesHoldUpNoVoterAndNoApp` |
| [R166](R166-malloc-arenas.md) | peers under `ulimit -d` of 1 GB died in a burst of large writes | fixed |  |
| [R170](R170-slow-newcomer-has-no-vote.md) | a nearer peer whose copy is slow has no vote until the next churn | **open** | `TestVotersAreTheNearestWithinAMinuteThoughACopyIsSlow` |
| [R171](R171-public-seat-nobody-can-take.md) | a seat that nobody could take was treated as vacant for ever | fixed | `TestAVoterKeptForAcceptingConnectionsIsToldApart` |
| [R173](R173-null-warnings.md) | `status --json` gave `null` for no warnings | fixed | `TestAStatusWithNoWarningsHasAnEmptyListOfThem` |
| [R174](R174-wiped-voter-seated-late.md) | a wiped voter lost its seat, and got it back after the minute | fixed | `TestAWipedVoterIsNotSeatedAgainLate` |
| [R175](R175-one-app-unserved-in-a-cut.md) | a key that was locked across a cut was blamed on its sound arc | fixed | `TestALockAcrossACutIsNotBlamedOnItsSoundArc` |
| [R176](R176-new-client-far-behind.md) | a new client whose clock was far behind was refused its first write across arcs | fixed | `TestANewClientWhoseClockIsFarBehindWritesUnderADatedOrANewID` |
| [R190](R190-sweep-forgets-silence.md) | a sweep forgot which addresses were silent | fixed | `TestAddressesThatNeverAnswerHoldUpOtherDialsOnlyAtFirst` |
| [R191](R191-ports-of-stopped-peers.md) | a test could lose a stopped peer's port | fixed | `TestRestoredDataIsNotTrustedAgainAfterARecovery` |
| [R192](R192-race-run-starves-rings.md) | the race run starved its own rings | fixed | `TestTooFewSurvivorsNeedLossToBeAccepted` |
| [R200](R200-sound-old-files-held-up.md) | the check of an old app file shut sound files out | fixed |  |
| [R201](R201-slip-out-of-reach.md) | a mistyped old app file passed if no key of its app was found in time | fixed | `TestAMistypedOldFileIsNoticedThoughItsAppsKeysAreOutOfReach` |
| [R202](R202-one-arc-fills-the-room.md) | writes that waited in one arc stopped a peer's other arcs, and kept keys locked | fixed | `TestWritesThatWaitInOneArcLeaveRoomInThePeersOthers` |
| [R203](R203-large-transactions-collapse.md) | too many large transactions at once saved almost none | fixed | `TestMoreLargeTransactionsThanArcsCanCarryStillSaveSome` |
| [R204](R204-clients-fill-a-downlink.md) | many clients' large writes filled a voter's downlink, and other apps' writes timed out | fixed | `TestLargeWritesFromManyClientsLeaveADownlinkToAnotherApp` |
| [R210](R210-commands-with-a-slow-clock.md) | a command that named its id always failed if its clock was slow | fixed | `TestCommandsThatNameTheirIDsAreServedThoughTheClockIsSlow` |
| [R211](R211-device-hides-room.md) | a device could put most of an app's quota out of reach for good | fixed | `TestRoomThatADeviceTookAndDoesNotUseComesBack` |
| [R212](R212-captured-arc-borrows.md) | a captured arc can take room from an app's other arcs | **open** | `TestAnArcThatIsCountingAfreshBorrowsOnceItHas` |
| [R213](R213-full-with-room-to-spare.md) | a write that had to borrow could get `full` with room to spare | fixed | `TestAShortTimeoutIsNotTakenForAFullQuota` |
| [R214](R214-sleeps-add-up.md) | a clock that was only a little slow was refused after a few sleeps | fixed | `TestAClockThatIsALittleSlowPaysForNoSleep` |
| [R215](R215-undone-leap-hides-a-sleep.md) | a resend could apply twice if its client had last heard from the arc in a leap | fixed | `TestAResendAppliesOnceIfALeapIsUndoneAndBothClocksStop` |
| [R216](R216-freed-room-hard-to-find.md) | a second list could not find all the room that a first had freed | fixed | `TestOneListCanUseMostOfAQuotaAndThenAnother` |
| [R217](R217-recovery-loses-loans.md) | an arc that lost its latest writes lost its part of their loans | fixed | `TestAnArcThatLosesItsLoansLosesNoQuota` |
| [R218](R218-era-counts-as-attempts.md) | a client that had learnt an era kept readers off from its first attempt | fixed | `TestAWriteThatNamesAnEraKeepsReadersOffOnlyOnceItIsOld` |
| [R220](R220-read-only-exports.md) | a read-only device cannot export an app in use | **open** | `TestADeviceWithNoRightToSnapshotsExportsALedgerInUse` |
| [R221](R221-pin-beside-large-intents.md) | another app's large intents kept a snapshot from being taken | fixed | `TestAnotherAppsIntentsDoNotKeepAPinFromBeingFixed` |
| [R222](R222-copies-make-writes-full.md) | a snapshot's copies made writes `full` | fixed | `TestAWriteThatCannotFitAnywayEndsNoPin` |
| [R223](R223-unexpectedly-large-values.md) | unexpectedly large values timed out together on a slow link | fixed | `TestUnexpectedlyLargeValuesCrossASlowLink` |
| [R230](R230-voters-split-across-terms.md) | voters that were split across terms never came together | fixed | `TestVotersThatAreSplitAcrossTermsComeTogether` |
| [R231](R231-liars-that-say-overloaded.md) | three liars that said "overloaded" shut a busy client out | fixed | `TestLiarsThatSayOverloadedCannotKeepABusyClientFromTheOthers` |
| [R232](R232-the-last-term.md) | a voter could go round its successors for ever | fixed | `TestAVoterThatShunsEverySuccessorGetsPastTheLastTerm` |
| [R233](R233-one-megabit.md) | on slow uplinks, large writes depose one coordinator after another | **open** | `TestAnArcOnSlowLinesWithDeepBuffersGetsOverABurst` |
| [R240](R240-a-shorter-rival.md) | a holder gave up saved writes for a history that was shorter than its own | fixed | `TestAHolderKeepsItsHistoryWhenACheckpointNamesAShorterOne` |
| [R241](R241-quick-liars-erase-the-past.md) | voters that answered first could erase an arc's past | fixed | `TestLiarsCannotMakeANewcomerForgetTheArcsPast` |
| [R242](R242-fork-forgotten-in-a-crash.md) | a crash undid a halt at a fork | fixed | `TestACheckpointEndsNoHaltAtATrueFork` |
| [R243](R243-sleepers-that-cannot-trace.md) | a former voter stayed in its old epoch, and said that the arc was out | fixed | `TestASleeperOfASmallCohortFollowsPathsThatSkipItsSeat` |
| [R244](R244-recovery-forgotten.md) | a holder that disputed its arc forgot the recovery that chose its history | fixed | `TestTheStewardsCanRecoverTheHistoryThatAHolderKept` |
| [R250](R250-voter-behind-for-good.md) | a voter past its room stayed behind for good | fixed | `TestAVoterCatchesUpWithAnArcThatHasPassedItsRoom` |
| [R251](R251-outsize-arc-bounces.md) | an arc that had outgrown its room bounced between peers | fixed | `TestAnArcThatIsShedForItsRoomDoesNotBounce` |
| [R252](R252-no-copy-past-the-room.md) | an arc that is far larger than its neighbours got no new copy | fixed | `TestALostVoterOfALargeArcIsReplacedThoughEveryPeerDeclinedIt` |
| [R253](R253-dip-makes-an-arc-full.md) | a dip in the budgets made an arc full at once | fixed | `TestADipInTheBudgetsMakesNoArcFullAtOnce` |
| [R254](R254-outsize-arc-sheds-others.md) | an outsize arc made its holders shed their other arcs | fixed | `TestACapturedArcCannotMakeAHolderShedAnother` |
| [R260](R260-a-search-taken-for-churn.md) | a search that found a peer late changed sound voters | fixed | `TestASearchThatFindsAPeerLateIsNoChurn` |
| [R261](R261-standbys-with-no-copy.md) | one liar could swap every standby for a peer with no copy | fixed | `TestOneLiarCannotSwapTheStandbysForPeersWithNoCopy` |
| [R262](R262-half-of-a-shed-arc.md) | getting half of a shed arc back made a peer forget the other half | fixed | `TestGettingBackHalfOfAShedArcBringsNoOtherHalf` |
| [R263](R263-searches-used-up.md) | starved arcs could use up the overlay's searches | fixed | `TestStarvedArcsShareTheirSearches` |
| [R264](R264-public-voter-not-relieved.md) | a voter that accepts connections is not relieved, though phones have room (open for the last four) | fixed, with a limit | `TestOneOfTheLastPublicVotersIsRelievedWhilePhonesHaveRoom` |
| [R265](R265-a-forced-split-is-a-cause.md) | `settles` failed an arc that new data had split | fixed | `TestOnlyNewDataThatForcesASplitStartsItsArcsClockAgain` |
| [R270](R270-a-denial-that-lapsed.md) | a holder gave saved writes up after a cut of three minutes | fixed | `TestAContradictedHolderOutwaitsALongCut` |
| [R271](R271-a-halted-sleeper-stops-asking.md) | a halted sleeper stopped asking, and stayed halted | fixed | `TestAHaltedSleeperAsksAgainWhenAnswersAreLost` |
| [R272](R272-a-cut-erases-the-past.md) | liars and a cut could still erase a newcomer's milestones | fixed | `TestANewcomerGetsTheArcsPastAfterALongCut` |
| [R275](R275-times-from-another-machine.md) | a `.clocks` file from another machine could let a resend apply twice | fixed |  |
| [R276](R276-damaged-times.md) | a damaged `.clocks` file was never replaced, and kept peers from being remembered | fixed |  |
| [R300](R300-every-denier-cut-off.md) | a holder gave up saved writes when every voter that would deny its block was cut off | fixed | `TestAHolderOutwaitsACutThatHidesEveryDenial` |
| [R301](R301-older-than-the-past.md) | a holder that is older than its arc's past stays out | **open** | `TestANewcomerStoresTheAgreedPastWithoutWaitingForTheSilent` |
| [R310](R310-exports-played-differently.md) | the search of exports played a seed differently each time | fixed | `TestAnExportIsOfOneInstantWhateverBefallsIt` |
| [R311](R311-replace-with-a-mistyped-file.md) | `import --replace` with a mistyped old app file deleted every key | fixed | `TestAMistypedFileWithNoChecksumReplacesNothing` |
| [R312](R312-old-client-resends-after-a-rekey.md) | after a rekey, a resend of an applied write was told that it was `invalid` | fixed | `TestOtherFingerprintsAfterARekeyLeaveTheOutcomeOpen` |
| [R313](R313-cut-inside-the-first-checksum.md) | an export that was cut inside its first checksum was imported | fixed | `TestAnExportThatIsCutAnywhereReplacesNothing` |
| [R320](R320-old-blocks-read-for-each-request.md) | a busy arc read its disk for every request, and then stayed overloaded | fixed | `TestRequestsThatNameOldBlocksDoNotEachReadTheDisk` |
| [R321](R321-patience-as-long-as-the-timeout.md) | after a slow spell, a write that was dropped once timed out | fixed | `TestAWriteThatIsDroppedAfterASlowSpellIsSentAgainInTime` |
| [R322](R322-large-writes-crowd-out-their-own.md) | large writes at many times what downlinks carry save almost none | fixed | `TestLargeWritesAtManyTimesWhatDownlinksCarryStillSaveSome` |
| [R323](R323-news-of-a-parcel-too-early.md) | a standby was sent whole blocks for a parcel that it had | fixed | `TestTransactionAcrossArcsIsSpreadOnce` |
| [R330](R330-result-names-another-arc.md) | a captured arc's result could name any arc | fixed | `TestAResultThatNamesAnotherArcIsNeverDelivered` |
| [R331](R331-signed-writes-pass-the-room.md) | a captured arc with an app's key can fill its holders' disks | **open** | `TestACapturedArcWithAnAppsKeyCannotGrowWithoutEnd` |
| [R332](R332-silent-lenders.md) | a write got `full` while its lenders were out | fixed | `TestSilentLendersAreNotTakenForAFullQuota` |
| [R333](R333-last-room-slow-to-find.md) | the last of a quota was so slow to find that writes timed out | fixed | `TestOneListCanUseMostOfAQuotaAndThenAnother` |
| [R334](R334-arcs-borrow-from-each-other.md) | a transaction's arcs borrowed from each other for ever | fixed | `TestATransactionWhoseArcsCannotAllHaveRoomIsToldFull` |
| [R340](R340-one-loss-recalls-all.md) | one lost voter brought back every peer that had shed the arc | fixed | `TestEachLostVoterRecallsOnePeerThatShedTheArc` |
| [R341](R341-nobody-recalled.md) | `settles` excused a peer that had shed an arc, even when a loss called it back | fixed | `TestEachLostVoterRecallsOnePeerThatShedTheArc` |
| [R342](R342-leave-after-a-death.md) | `leave` within 30 s of another voter's death stopped an arc for good | fixed, with a limit | `TestAVoterThatDeclinesWhileItsDiskHangsLetsNobodyLeave` |
| [R343](R343-copy-just-in-time.md) | a copy that ended just in time was passed over | fixed | `TestAfterMixedChurnEveryNearerPeerHasAPlaceAndTheArcIsQuiet` |
| [R350](R350-two-recoveries.md) | an arc was recovered on both sides of a cut | fixed |  |
| [R351](R351-restored-former-cohort.md) | a former cohort's restored homes served beside the present one | fixed |  |
| [R352](R352-names-under-a-lost-secret.md) | keys that were written again kept a name that nobody could read | fixed | `TestKeysThatAreWrittenAgainAfterASecretWasLostAreListedAndExported` |
| [R353](R353-watch-misses-writes-that-cancel.md) | Redis `WATCH` missed writes that cancelled out | fixed | `TestWatchNoticesWritesThatCancelOutInOneTransaction` |
| [R354](R354-failed-ids.md) | a failed request's id was remembered at one position only | fixed | `TestAnAbortedAttemptNeverGetsAYesAgain` |
| [R355](R355-failed-id-in-an-unasked-arc.md) | an arc that never voted on a failed request did not know its id | fixed | `TestTheIDOfAFailedTransferIsUsedUpAtABusyPayee` |
| [R356](R356-mark-after-own-delete.md) | a mark that followed a delete in its own transaction never held | fixed | `TestAMarkThatFollowsADeleteInItsTransactionHoldsUntilTheKeyIsMadeAgain` |
| [R357](R357-live-export-tears-a-list.md) | `export --live` saved a list that never existed | fixed | `TestALiveExportHoldsEachListAsItOnceWas` |
| [R358](R358-merged-file-seals-with-a-revoked-secret.md) | a merged app file sealed with a revoked file's secret | fixed | `TestAMergedFileSealsWithTheSecretOfTheFileThatIsStillInUse` |
| [R359](R359-mistyped-file-in-use.md) | a mistyped file that had made one key was trusted | fixed, with a limit | `TestAMistypedFileThatHasBeenInUseIsNoticed` |
| [R370](R370-recovery-from-a-sleeper.md) | a recovery from a sleeper rolled back an arc that was serving | fixed | `TestNoRecoveryBeginsFromAVoterThatSleptThroughAHandoff` |
| [R371](R371-rivals-both-serve.md) | two recoveries of one arc both served after they met | fixed | `TestOfTwoRecoveriesOnlyOneServesOnceTheyMeet` |
| [R372](R372-resend-before-the-revocation.md) | a resend got `invalid` while a rekey's revocation was spreading | fixed | `TestAResendWhileARevocationSpreadsIsNotInvalid` |
| [R373](R373-import-extends-a-list.md) | a plain import extended an app's own list | fixed | `TestImportExtendsNoListButItsOwn` |
| [R374](R374-only-learners-left.md) | an arc whose only copies are learners' cannot be recovered | **open** | `TestAnArcCanBeRecoveredFromALearnersCopy` |
| [R380](R380-locked-after-an-outage.md) | after an outage, a dead client's keys stayed locked for a quarter of it | fixed | `TestAProbeGetsAFinalNoAfterAnOutageWhateverTheAppStores` |
| [R381](R381-read-marks-after-an-outage.md) | after an outage, reads across arcs filled an app's room | fixed | `TestReadsAcrossArcsDoNotFillAnAppsRoomAfterAnOutage` |
| [R382](R382-resend-told-too-old.md) | one of several concurrent resends was told that its id was too old | fixed | `TestConcurrentResendsAllGetTheOutcome` |
| [R390](R390-early-milestones-refused.md) | real peers refused long answers that had an arc's first milestones | fixed | `TestANewcomerGetsThePastThroughTheDecoder` |
| [R391](R391-handoff-erases-the-past.md) | a quick handoff erased an arc's past | fixed | `TestAnArcsPastOutlivesAHandoffThatReplacesEveryVoter` |
| [R395](R395-a-window-yields-to-an-upload.md) | beside another program's upload, a lone client's large puts timed out | fixed | `TestLargeRequestsKeepTheirPaceBesideAnotherProgramsUpload` |
| [R398](R398-seen-block-pruned.md) | a client stopped refusing an arc that had gone back, once the arc had pruned that height | fixed | `TestAWriterRefusesAnArcThatHasGoneBackHoweverFarItGoesOn` |
| [R400](R400-small-voter-stops.md) | an honest arc with one small voter stopped with only f voters absent | fixed | `TestAnArcWithASmallVoterThatNobodyRelievesBearsAnAbsence` |
| [R420](R420-reanchored-loser.md) | `checkpoint --reanchor` unseated the recovery that served | fixed | `TestReanchoringDoesNotUnseatARecoveryThatServes` |
| [R430](R430-withdrawn-report-is-used.md) | a withdrawn report is used when the coordinator's role comes back | fixed |  |
| [R440](R440-clocks-restored-too.md) | two histories looked alike to a client if the clocks went back with the homes | fixed | `TestAWriterRefusesAnArcWhoseClocksHaveGoneBackWithIt` |
| [R460](R460-restored-homes-replace-remembered-peers.md) | restored homes made a steward forget the peers that stop a stale recovery | fixed | `TestNoRecoveryBeginsFromAVoterThatSleptThroughAHandoff` |
| [R461](R461-outage-after-time-went-back.md) | reads across arcs filled an app's room in an outage after time went back | fixed | `TestReadsDoNotFillAnAppsRoomInAnOutageAfterTimeWentBack` |
| [R462](R462-silent-audit.md) | an audit that got no answer was taken for a full quota | fixed | `TestAnUnansweredAuditIsNotTakenForAFullQuota` |
| [R463](R463-rival-that-has-split.md) | a losing recovery went on serving if either side had split | fixed | `TestOfTwoRecoveriesOnlyOneServesThoughOneHasSplit` |
| [R470](R470-a-change-for-each-copy.md) | with no standby left, each copy that ends makes a change of its own | fixed | `TestVotersChangeAtMostTwiceThoughCopiesEndOneByOne` |
| [R471](R471-a-leave-recalls-all.md) | a `leave` recalled every peer that had shed the arc | fixed | `TestARetirementRecallsMorePeersOnlyIfItsSeatStaysWithoutATaker` |
| [R472](R472-report-outlasts-a-restart.md) | a voter that restarts cannot withdraw its report | fixed | `TestAReportFromBeforeARestartCostsNoNewcomerItsVote` |
| [R473](R473-a-leave-recalls-spares.md) | one `leave` brings back every shedder that keeps a spare | fixed | `TestALeaveRecallsOnePeerThatShedTheArcThoughOthersHaveSpares` |
| [R474](R474-a-restart-recalls-a-spare.md) | a peer that shed an arc comes back at its restart, with no voter lost | fixed | `TestARestartBringsBackNoPeerThatShedTheArcThoughItHasASpare` |
| [R480](R480-missed-parcel.md) | a voter that lacks a parcel stayed behind until it had asked every other voter | fixed | `TestAVoterThatMissedAParcelGetsItsBlockSoon` |
| [R490](R490-hung-peer-cannot-leave.md) | a peer whose own disk hung could not leave | fixed | `TestAPeerWhoseOwnDiskHangsCanLeave` |
| [R491](R491-status-of-a-hung-peer.md) | `status` did not name a hung disk once the peer had stopped on it | **open** | `TestStatusNamesAHungDiskThoughTheLoopWaitsForIt` |
| [R492](R492-late-writes-of-an-import.md) | an interrupted import's late writes cut lists short after its rerun had ended | fixed | `TestAnInterruptedImportsLateWritesUndoNothingAfterItsRerun` |
| [R493](R493-read-before-repeating.md) | a read missed a write of unknown outcome, which then applied | fixed, with a limit | `TestAReadShowsWhatBecameOfAWriteOfUnknownOutcome` |
| [R494](R494-del-of-a-busy-key.md) | Redis `DEL` of a busy key got `UNAVAILABLE` | fixed | `TestAKeyThatOthersKeepWritingCanBeDeleted` |
| [R495](R495-one-id-two-lists-of-tags.md) | a used `Idempotency-Key` applied a second write, if `If-Match` had a list | fixed | `TestOnARing` |
| [R496](R496-status-after-stop.md) | a stopped phone's status looked like a finished `Leave` | fixed |  |
| [R497](R497-hung-disk-barred.md) | an honest voter whose disk hung was barred | fixed | `TestAVoterWhoseDiskHangsIsReplacedAndNotBarred` |
| [R498](R498-half-an-import-called-unavailable.md) | an import that had changed keys exited 75, which says that nothing changed | fixed | `TestAnImportThatStopsHalfwayIsNotCalledUnavailable` |
| [R499](R499-wiped-peer-leaves-unheard.md) | `leave` on a wiped peer said that it had handed everything over, and it kept its vote | fixed | `TestAWipedPeerDoesNotLeaveBeforeItHasFoundItsSeats` |
| [R510](R510-revoke-counts-unable-voter.md) | `revoke` counted a voter that cannot vote, and stopped the arc for good | fixed | `TestRevokeDoesNotCountOnAPhoneThatCannotVote` |
| [R511](R511-council-change-undone.md) | an overlapping checkpoint undid a change of council | fixed | `TestAChangeOfCouncilOutlastsARevocationThatMissedIt` |
| [R512](R512-interrupted-recover.md) | `recover` could not be run again if it was interrupted as it published | fixed | `TestARecoveryThatWasInterruptedAsItPublishedCanBeRunAgain` |
| [R513](R513-draft-after-an-abandoned-change.md) | a draft that followed an abandoned change of council undid another change | fixed | `TestAChangeOfCouncilOutlastsADraftThatFollowsAnAbandonedOne` |
| [R514](R514-revocation-overtaken-by-a-raised-threshold.md) | a revocation that overlapped a raised threshold stopped every checkpoint | fixed | `TestARevocationThatARaisedThresholdOvertookCanBeMadeAgain` |
| [R515](R515-no-admission-after-an-abandoned-change.md) | after an abandoned change of council, a sitting steward admitted nobody | **open** | `TestAStewardAdmitsOnceTheRingHasGoneOnWithoutHerReplacement` |
| [R516](R516-overtaken-recovery-or-ended-key.md) | some overtaken checkpoints kept a steward from signing | fixed | `TestAnOvertakenEndOfAKeyCanBeRepeatedWithAnotherList` |
| [R520](R520-laggard-behind-pruned-blocks.md) | `recover` halted f + 1 sound survivors and then refused, because one lagged | fixed | `TestPlans` |
| [R521](R521-checks-first-across-arcs.md) | across arcs, a failed check could be reported as `invalid` | fixed | `TestAResendAgreesThoughEarlierRulesJudgedItFirst` |
| [R522](R522-counted-in-an-earlier-epoch.md) | `recover` counts a voter of an earlier epoch, halts the others and then refuses | fixed | `TestAVoterThatIsCountedForARecoveryGivesAStatement` |
| [R530](R530-anchor-hidden-from-a-sleeper.md) | a sleeper that retired keys have halted did not find the anchor's cohort | fixed | `TestRetiredKeysCannotHaltASleeperForGood` |
| [R531](R531-loser-serves-until-denied.md) | of two recoveries of one arc, the loser confirms writes that are lost | **open** | `TestALoserThatHasTheWinnersCheckpointConfirmsNoWrite` |
| [R532](R532-revoke-counts-a-hung-disk.md) | `revoke` counts a voter whose disk has just begun to hang | fixed | `TestRevokeDoesNotCountOnAVoterWhoseDiskHangs` |
| [R533](R533-council-change-overruled-later.md) | a change of council that succeeded was overruled by one that overlapped it | fixed | `TestAChangeOfCouncilThatSucceededIsNotOverruledByOneThatMissedIt` |
| [R535](R535-recover-halts-and-refuses.md) | a liar can make `recover` halt the survivors and then refuse | **open** | `TestARecoveryThatALiarMakesFailHaltsNobody` |
| [R536](R536-two-false-leaps.md) | after two false leaps of time, reads across arcs fill an app's room in an outage | fixed | `TestReadsDoNotFillAnAppsRoomInAnOutageAfterTwoFalseLeaps` |
| [R540](R540-last-public-voters-die-in-a-grace.md) | an arc stops if its last voters that accept connections die within one grace | fixed | `TestAnArcOutlivesItsLastPublicVotersIfSuccessorsAreReady` |
| [R545](R545-dead-client-just-before-a-cut.md) | `serves` blamed a sound arc for the lock of a client that died just before a cut | fixed | `TestServes` |
| [R550](R550-report-comes-after-its-withdrawal.md) | a report that comes after its own withdrawal stands | fixed | `TestAReportThatComesAfterItsWithdrawalCostsNoNewcomerItsVote` |
| [R551](R551-old-changes-counted-as-new.md) | a voter that catches up counts old changes as new | fixed | `TestAVoterThatCatchesUpCountsNoOldChangeAsNew` |
| [R560](R560-checker-finds-no-order.md) | the lab's checker finds no order for some sound histories | fixed, with a limit | `TestAnOrderIsFoundForTheHardestKnownHistories` |
| [R640](R640-resend-told-full.md) | a resend was told `full`, and its first sending then applied | fixed | `TestAResendThatFindsNoRoomIsToldThatItsOriginalMayYetApply` |
| [R641](R641-audits-of-many-hot-keys.md) | a few reads of many hot keys time out | fixed | `TestEveryAuditOfManyHotKeysFinishes` |
| [R650](R650-accept-vouches-for-a-slip.md) | `accept` gave a mistyped app file a checksum | fixed | `TestAcceptGivesNoChecksumToAMistypedFileThatHasBeenInUse` |
| [R651](R651-old-file-locked-out.md) | an upgrade locked out the sound file of an empty app | fixed | `TestAScanReadsNoValuesInAnArcWhereItsAppHasNothing` |
| [R660](R660-an-app-fills-a-btrfs-disk.md) | an app could stop peers by filling btrfs, ZFS or a quota (also J25) | **open** | `TestAPeerRunsOnSharesAndInContainersOrSaysWhatToDo` |
| [R661](R661-refused-writes-on-a-busy-machine.md) | refused writes could use up a full disk on a busy machine | fixed | `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` |
| [R662](R662-the-lab-blames-a-stalled-client.md) | the lab blamed a client for time in which its process did not run | fixed | `TestSpreadRunSurvivesTheKillingOfAHost` |
| [R663](R663-shares-and-containers.md) | commands failed on shares and in containers, and FAT showed their secrets | fixed | `TestCommandsWorkOnSharesAndInContainersOrSayWhatToDo` |
| [R664](R664-ulimit-v.md) | a peer crashed under `ulimit -v` | **open** | `TestAPeerCopiesItsArcsUnderEachLimitThatTheManualNames` |
| [R670](R670-slow-on-some-networks.md) | some networks fell back to TCP | fixed, with a limit | `TestANameThatIsDialledAgainIsLookedUpAgain` |
| [R680](R680-copy-stalls-while-weighed.md) | a fast copy stalled, and advised deleting keys | fixed | `TestAFastCopyThatFitsNeitherStallsNorAdvisesDeleting` |
| [R700](R700-made-up-cohort-outlives-a-checkpoint.md) | a cohort that retired keys made up outlived the checkpoint that retired them | fixed | `TestACheckpointEndsTrustInWhatRetiredKeysMadeUp` |
| [R710](R710-withdrawal-sent-back.md) | one lying coordinator could keep a client from its keys | fixed | `TestACoordinatorThatAlwaysAsksToGoLastHoldsUpNoWithdrawal` |
| [R711](R711-resealed-with-a-slip.md) | a file with a slip in its newest secret resealed a sound key | fixed |  |
| [R712](R712-unused-newest-secret.md) | `accept` passed a mistyped newest secret that had sealed nothing | fixed | `TestAnOldFileWorksUntilItsSuccessorHasItRevoked` |
| [R713](R713-true-cohort-not-found-again.md) | after a checkpoint, a lured client never found the true cohort, and a lured holder still believed the false one | fixed | `TestALuredClientFindsTheTrueCohortAfterACheckpoint` |
| [R714](R714-lured-peer-keeps-its-seat.md) | a peer that had joined a made-up cohort stayed in it after the checkpoint | fixed, with a limit | `TestALuredPeerLeavesTheMadeUpCohortAfterACheckpoint` |
| [R715](R715-order-brings-in-a-forged-checkpoint.md) | a recovery's order could plant a forged checkpoint, or make a steward forget a recovery | fixed | `TestAnOrderBringsInNoCheckpointOfAFormerCouncil` |
| [R716](R716-written-off-keys-called-not-revoked.md) | a steward was told that a voter was not revoked, while a stopped peer held the write-off | fixed | `TestAnUnpublishedRecoveryDoesNotUndoWhatReturningVotersSaved` |
| [R730](R730-power-cut-on-btrfs.md) | on btrfs, a power cut could make a home look copied | **open** | `TestAPowerCutOnBtrfsFeignsNoCopy` |
| [R731](R731-moved-under-sudo.md) | after `sudo ringcohort peer --moved`, no later move on that machine counted | fixed | `TestMovedCountsAgainAfterAnotherUserHasStartedWithoutIt` |
| [R732](R732-founders-backup.md) | a backup from before a founder's first start was not noticed | fixed | `TestABackupFromBeforeAFoundersFirstStartIsNoticed` |
| [R733](R733-another-refusal-across-the-upgrade.md) | across the upgrade, a resend could get another true refusal | fixed | `TestAResendAgreesThoughOneArcWasUpgradedLongBefore` |
| [R770](R770-partial-export-on-a-share.md) | on a share with no locks, a partial export replaced the last whole one | fixed | `TestAPartialExportKeepsTheWholeOneOnAShareWithNoLocks` |
| [R771](R771-reads-taken-for-life.md) | an arc that only signed reads passed for one that commits | fixed | `TestAnArcThatAnswersOnlyReadsStaysTroubled` |
| [R772](R772-absent-keys-taken-for-hot.md) | a slow client locked absent keys that nobody wrote | fixed | `TestASlowReadOfAbsentKeysTakesNoLock` |
| [R773](R773-rounds-left-no-time-for-locks.md) | audits of hot keys spent their time on rounds, and failed | fixed | `TestAuditsOfManyHotKeysLeaveTimeForLocks` |
| [R774](R774-window-with-mixed-holders.md) | a copy's window collapsed when only some holders were slow | fixed | `TestACopyFromHoldersOfMixedSpeedsKeepsItsWindow` |
| [R776](R776-an-edited-partial-export.md) | a partial export that an editor had saved replaced the last whole one | fixed | `TestAPartialExportThatAnEditorHasSavedIsStillNotWhole` |
| [R777](R777-a-client-that-starves-itself.md) | the lab excused the wrong stalls | fixed | `TestMoneySurvivesTheDeathOfEveryPeer` |
| [R778](R778-doubled-timeouts.md) | the test of refused writes no longer noticed a slow full disk | fixed | `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` |
| [R779](R779-a-host-that-ends-late.md) | a merge lost the last samples of a host that ended late | fixed | `TestSpreadRunSurvivesTheKillingOfAHost` |
| [R820](R820-scout-drops-the-last-copy.md) | the last holder of saved writes took its cohort for a made-up one | fixed | `TestAHolderKeepsItsHistoryWhenACheckpointNamesOneOfFewerEpochs` |
| [R850](R850-last-change-passes-an-old-copy.md) | the last change does not wait for a copy that began long before | fixed | `TestTheLastChangeWaitsForACopyThatBeganLongAgo` |
| [R890](R890-slow-lender.md) | one slow lender made a write `unavailable`, whatever its timeout | fixed | `TestAQuotaBoundsTheWholeRingAndReadsStoreNoValues` |
| [R900](R900-copy-window-on-a-slow-line.md) | a copy opens too many fetches on a slow line | fixed | `TestTheWindowStaysSmallOnASlowLine` |
| [R910](R910-steward-answered-by-a-bridge.md) | a steward could draft a checkpoint from bridges | fixed | `TestAnOwnerThatTakesNoBridgesIsAnsweredOnlyWithALineage` |
| [R911](R911-an-old-time-suits-a-slow-clock.md) | a liar can cost a client whose clock is hours slow its first write | a limit | `TestAnOldTimeThatSuitsASlowClockCostsOnlyTime` |
| [R912](R912-learners-starve-seated-copies.md) | an arc that is out waits behind copies that cannot help it | fixed, with a limit |  |
| [R913](R913-a-bridge-breaks-a-skip.md) | a true bridge could spoil the proof that it shortened | fixed | `TestABridgeFromTheMiddleOfALineageLeavesAProof` |
| [R914](R914-unseated-voters-end-no-outage.md) | voters that copiers replaced end no outage (also KN16) | fixed | `TestAnArcServesOnceTheVotersThatCopiersReplacedAreBack` |
| [R940](R940-hints-put-a-clock-out-of-bounds.md) | false hints put an honest voter's clock out of bounds | fixed | `TestFalseHintsCannotPutAnHonestClockOutOfBounds` |
| [R941](R941-one-arc-holds-up-all-recoveries.md) | one arc's lost survivor held up the recovery of all | fixed | `TestAnArcThatLosesASurvivorInMidRecoveryHoldsUpNoOther` |
| [R942](R942-an-address-of-many-relays.md) | one address could name any number of relays | fixed | `TestAFalseAddressCannotHaveItsReaderFloodAStranger` |
| [R943](R943-hung-disk-behind-the-backlog.md) | a disk that hung while room was taken back was not reported | fixed | `TestADiskThatHangsWhileRoomIsTakenBackIsReported` |
| [R944](R944-a-relay-that-slows-by-degrees.md) | a relay that grew slower by degrees kept its sessions | fixed, with a limit | `TestARelayThatGrowsSlowerByDegreesIsLeft` |
| [R945](R945-large-writes-miss-their-clocks.md) | a large write that met an expiry came too late for its clocks | fixed, with a limit | `TestALargeWriteThatMeetsAnExpiryEndsNoTermOnSlowUplinks` |
| [R946](R946-a-silent-arc-stays-healthy.md) | an arc that fell silent could stay healthy on the status page | fixed | `TestAnArcThatFallsSilentDoesNotStayHealthy` |
| [R947](R947-one-write-in-four.md) | a censor that saves some of an app's small writes keeps its role | fixed | `TestACoordinatorThatAnswersMostOfAnAppsWritesTooLateLosesItsRole` |
| [R948](R948-a-needless-compaction-fills-the-disk.md) | a needless compaction filled a nearly full disk | fixed | `TestTablesThatAwaitDeletionCauseNoCompaction` |
| [R960](R960-slow-watchers-stale-state.md) | a slow watcher was given a state older than its last yield | fixed | `TestASlowWatcherIsNotGivenAStateThatItHasOverwritten` |
| [R961](R961-a-check-reads-the-whole-value.md) | a watch's check reads the whole value from the voters' stores | a limit |  |
| [R970](R970-all-helpers-rested.md) | lost packets put all of an arc's helpers to rest | fixed, with a limit |  |
| [R971](R971-watch-repeats-after-recovery.md) | a Go watch repeats its last state after a recovery | fixed | `TestAWatchRepeatsNoStateAfterARecovery` |
| [R980](R980-a-remembered-cohort-hid-checkpoints.md) | a remembered cohort could hide the checkpoint that retired it | fixed | `TestARememberedCohortHidesNoCheckpointFromANewRun` |
| [R981](R981-a-busy-capped-list-could-not-be-read.md) | a busy capped list of several pages could not be read whole | fixed | `TestACappedListIsReadWholeUnlessItsCapOvertakesTheReader` |
| [R982](R982-a-middle-page-showed-trimmed-entries.md) | a page in the middle of a collection could show trimmed entries | fixed | `TestNoPageHasAnEntryThatWasTrimmedBeforeItsReadBegan` |
| [R983](R983-a-boasting-heir-keeps-a-busy-arc.md) | a voter that boasts of its uplink can keep a busy arc | fixed | `TestAVoterThatBoastsOfItsUplinkCostsABusyArcLittle` |
| [R1010](R1010-small-answer-holds-a-large-one.md) | a small answer kept a large one from being taken back | fixed | `TestAnswersThatNobodyWaitsForAreTakenBack` |
| [R1030](R1030-quota-hides-room.md) | under a btrfs quota a peer could call its disk full while it had room | fixed | `TestMeetingAQuotaHidesNoRoom` |
| [R1040](R1040-overload-barred-a-slow-voter.md) | overload got an honest voter barred | fixed | `TestOverloadGetsNoHonestVoterBarred` |
| [R1041](R1041-simulated-resends-had-no-bound.md) | simulated TCP resends had no bound | fixed | `TestOneFullDownlinkDoesNotStopAFloodedArc` |
| [R1042](R1042-a-flood-rests-honest-helpers.md) | a flood rests honest helpers | **open** | `TestALongFloodKeepsItsRateThroughout` |
| [R1050](R1050-a-cuts-backlog.md) | an arc fails writes while it works off a cut's backlog | fixed | `TestSlowUplinksFailNoWriteOnceACutHasHealed` |
| [R1051](R1051-read-rounds-flood-a-full-uplink.md) | read rounds flood a coordinator's full uplink | fixed | `TestRoundsThatKeepTimingOutAreGivenLonger` |
| [R1052](R1052-a-relay-starves-what-it-passes-on.md) | a relay's own copy starves the sessions that it passes on | fixed | `TestARelayTakesTurnsBetweenItsOwnCopyAndThoseThatItPassesOn` |
| [R1053](R1053-few-holders-over-tcp.md) | a peer with NAT and no UDP copies slowly | fixed | `TestACopyTakesLittleMoreThanItsLinkNeeds` |
| [R1054](R1054-an-outage-slows-the-copy-that-would-end-it.md) | an outage slows the copy that would end it | fixed |  |
| [R1055](R1055-false-churn-parts-the-voters.md) | false churn gives the voters different last calls | fixed | `TestAReadyPeerIsSeatedThoughSomeVotersSeeFalseChurn` |
| [R1060](R1060-https-pages-need-udp.md) | an HTTPS page needs WebTransport | a limit |  |
| [R1061](R1061-dead-doors-shut-a-page-out.md) | five dead peers shut a page out of WebTransport | fixed |  |
| [R1080](R1080-large-writes-that-differ-only-in-ttl.md) | two large writes that differed only in their ttl stopped an arc | fixed | `TestTwoLargeWritesThatDifferOnlyInTTLDoNotStopAnArc` |
| [R1110](R1110-a-reported-block-on-no-disk.md) | a restart waits for ever for a block that is on no disk | fixed | `TestABlockThatWasReportedAndThenLostStopsNothing` |
| [R1111](R1111-denied-write-applied-later.md) | a member's write that was denied could apply later | fixed | `TestAPaymentThatWasDeniedNeverApplies` |
| [R1112](R1112-removed-pass-moved-quota.md) | a removed member could move quota | fixed | `TestARemovedMemberMovesNoQuota` |
| [R1113](R1113-members-could-not-recall-loans.md) | members could not get back room that another had freed | fixed | `TestAMemberGetsBackRoomThatAnotherBorrowedAndFreed` |
| [R1114](R1114-grant-off-the-roster.md) | a reset beside a removal left a grant that nobody knew of | fixed | `TestAResetBesideARemovalLeavesNoGrantOffTheRoster` |
| [R1115](R1115-failed-payments-on-no-budget.md) | failed payments stored far more than the payer's budget | fixed | `TestFailedPaymentsStoreNoMoreThanTheBudget` |
| [R1116](R1116-poster-hid-a-key.md) | a poster could hide a key from listings and exports | fixed | `TestAPosterCannotHideAKeyThatOthersWriteLater` |
| [R1117](R1117-note-on-no-budget.md) | a note for the payee alone counted against no budget | fixed | `TestAPayeesNoteCountsAgainstThePayer` |
| [R1118](R1118-poster-spoilt-an-export.md) | a poster could make an export that no import would take | fixed | `TestAValueThatNoImportWouldTakeIsUnreadable` |
| [R1119](R1119-member-held-up-exports.md) | a member could hold up every export | fixed | `TestAMemberCannotKeepTheOwnerFromScanning` |
| [R1120](R1120-damage-in-the-newest-log.md) | damage inside the newest log file could pass for a torn write | fixed | `TestDamageInsideTheNewestFileIsNoticedAfterAPowerCut` |
| [R1121](R1121-purge-spares-a-reused-log.md) | a purge could leave deleted values in the log | fixed | `TestAPurgeErasesSpareFilesThoughWritesGoOn` |
| [R1122](R1122-scripts-compute-wrongly.md) | Redis scripts could store wrong values | fixed | `TestScriptsComputeWhatRedisDoes` |
| [R1123](R1123-locks-earn-tombstones.md) | an app could keep any amount of tombstones outside its quota | fixed | `TestKeysThatWereOnlyLockedEarnNoTombstones` |
| [R1124](R1124-outline-of-a-dropped-checkpoint.md) | a device could be locked out by two checkpoints of one serial | fixed | `TestADeviceIsServedThoughPeersHaveDroppedTheCheckpointOfItsOutline` |
| [R1125](R1125-outline-refuses-early-receipts.md) | a device called true receipts invalid | fixed | `TestADeviceChecksAReceiptFromBeforeTheFirstCheckpoint` |
| [R1126](R1126-outline-in-shared-memory.md) | a device made other clients forget a checkpoint | fixed | `TestADevicesFileStaysSmallAsCheckpointsGrow` |
| [R1127](R1127-spent-month-renewed.md) | a wrong clock could renew a spent month of traffic | fixed | `TestAClockThatIsPutBackDoesNotRenewASpentMonth` |
| [R1128](R1128-tombstones-make-a-slow-block.md) | a few deletions could make a block take seconds | fixed | `TestAFewDeletionsInAFullArcDropOnlySoManyTombstones` |
| [R1140](R1140-changes-keep-an-expired-key.md) | a group's changes report an expiry late | fixed | `TestChangesReportAnExpiryOnTime` |
| [R1160](R1160-asking-for-room-stopped-large-writes.md) | a device that only asked for room stopped large writes | fixed | `TestClientsThatAskForRoomAndDoNotUseItStopNoLargeWrites` |
| [R1161](R1161-any-voter-could-throttle-a-client.md) | any voter could throttle a client | fixed | `TestAVoterThatWasNotAskedCannotThrottleAClient` |
| [R1162](R1162-one-address-shut-a-door.md) | one address could shut a door | fixed | `TestOneAddressCannotTakeEveryPlaceAtADoor` |
| [R1163](R1163-import-undid-a-payment.md) | an import undid a payment and a removal | fixed | `TestOverwriteUndoesNoPaymentOrRemovalMadeMeanwhile` |
| [R1164](R1164-typescript-dropped-options.md) | the TypeScript client dropped options | fixed |  |
| [R1165](R1165-members-ignored-an-idempotency-key.md) | changes of members ignored an Idempotency-Key | fixed | `TestMembersAndAccounts` |
| [R1190](R1190-a-nearly-full-ring-keeps-dead-voters.md) | a nearly full ring keeps its dead voters | **open** | `TestADeadVoterGivesWayToAPeerThatItsArcsJustFit` |
| [R1200](R1200-waiting-votes-spread-an-outage.md) | waiting votes spread an outage | **open** | `TestAnOutageDoesNotSpreadThroughTheVotesThatWaitBehindItsIntent` |
| [R1201](R1201-a-silent-leader.md) | a coordinator that sends no shortcuts fails payments | fixed | `TestABusyKeyStillServesIfItsCoordinatorSendsNoShortcuts` |
| [R1202](R1202-simulated-tcp-outruns-a-downlink.md) | simulated TCP outran a full downlink | fixed | `TestNoNumberOfConnectionsOutrunsADownlink` |
| [R1203](R1203-one-turn-for-two-classes.md) | a relay's two classes of copies shared one turn | fixed | `TestOneClassOfCopiesTakesNoTurnOfAnother` |
| [R1204](R1204-a-liar-is-nearest-to-its-end.md) | a lying voter slows the copy that would end an outage | fixed |  |
| [R1210](R1210-an-arcs-past-sent-again-and-again.md) | an arc's past was sent again and again on a slow line | fixed | `TestANewcomerOnASlowLineGetsTheArcsPastOnce` |
| [R1211](R1211-one-lost-heartbeat.md) | one lost packet earned a healthy coordinator a complaint | fixed | `TestOverloadIsRefusedEarlyAndEndsWithItsCause` |
| [R1320](R1320-recovered-arcs-wait-for-copies.md) | a recovered arc's empty seats wait for copies | **open** | `TestARecoveredArcFillsItsSeatsWithinAMinuteThoughCopiesAreSlow` |
| [R1380](R1380-a-healing-sends-whole-lineages.md) | a healing sent every holder its whole lineage, many times | fixed | `TestAHealingSendsNoHolderItsWholeLineageAgain` |
| [R1400](R1400-a-copy-overdrives-a-slow-uplink.md) | a copy overdrives a slow uplink | fixed | `TestACopyDoesNotOverdriveAnUplinkThatIsSlowerThanTheFirstGuess` |
| [R1401](R1401-a-long-storm-settles-late.md) | a long storm settles late | fixed | `TestFindingAStrangerLongDeadIsNoChurn` |
| [R1420](R1420-restore-brings-back-passes.md) | a restore brought back removed members' passes | fixed, with a limit | `TestMembersFromTheCommandLineSurviveExportAndImport` |
| [R1421](R1421-setup-cannot-install-the-program.md) | `sudo ringcohort setup` could not install the program | fixed | `TestSetupInstallsAndStartsTheService` |
| [R1422](R1422-lua-libraries-differ.md) | some of Lua's functions gave other results than in Redis | fixed | `TestScriptsComputeWhatRedisDoes` |
| [R1440](R1440-a-grant-hides-an-emptied-group.md) | a member's grant hid from followers that a group had been emptied | fixed | `TestAFollowerStartsAgainOnlyOnceADeletionIsForgotten` |
| [R1441](R1441-a-cursor-from-the-losing-recovery.md) | the winner of two recoveries took the loser's cursors | fixed | `TestAFollowerOfTheLosingRecoveryStartsAgainWithTheWinner` |
| [R1442](R1442-a-ledgers-flood-outlasts-itself.md) | a flood of transfers is felt after it has ended | **open** | `TestALedgersFloodOnSlowLinesEndsWithItsCause` |
| [R1443](R1443-large-values-hide-an-expiry.md) | a page of large values reported an expiry late | fixed | `TestALastPageOfLargeValuesStillWaitsForAnOverdueKey` |
| [R1500](R1500-a-router-renews-a-broken-mapping.md) | a router renews a broken mapping for ever | fixed | `TestHomesBehindRealRouters` |
| [R1600](R1600-a-hot-arc-stayed-on-cable.md) | a hot arc stayed on cable beside a voter on fibre | fixed | `TestJitterDoesNotHalveAFastLinesRate` |
| [R1601](R1601-a-growing-load-waits-for-the-next-question.md) | a growing load waits for the next question about room | fixed | `TestACoordinatorAsksAgainOnceItsLoadHasOutgrownTheAnswers` |
| [R1620](R1620-a-relayed-answer-called-dials-off.md) | an answer through a relay called a client's dials off | fixed | `TestAnAnswerThroughARelayCallsOffNoDial` |
| [R1640](R1640-hot-accounts-are-undecided.md) | the checker can leave a hot account undecided (also J2) | fixed | `TestAnOrderIsFoundForTheHottestAccountOfAnOverloadedRun` |
| [R1660](R1660-a-newcomer-starves-at-throttled-holders.md) | a newcomer starves at throttled holders | fixed | `TestNewcomersTakeTurnsAtThrottledHolders` |
| [R1661](R1661-busy-voters-keep-the-window-open.md) | busy voters keep an arc from settling | fixed | `TestAVoterThatIsBackInAMomentIsNoChurn` |
| [R1662](R1662-copies-slow-writes.md) | copies slow writes by more than a tenth | fixed | `TestCopiesRaiseTheWriteP99ByATenthAtMost` |
| [R1700](R1700-old-clients-no-longer-told.md) | old clients were no longer told that they are too old | fixed, with a limit |  |
| [R1701](R1701-a-loss-that-is-over.md) | a restarted peer believed in a loss that was over | fixed | `TestARestartedPeerIsNotLeftWithReportsOfItsOwnAbsence` |
| [R1702](R1702-write-off-blames-the-steward.md) | `write-off` could blame the steward when a named voter answered | fixed | `TestOnlyMissingVotersOfAnArcThatIsOutAreWrittenOff` |
| [R1720](R1720-an-uplinks-speed-is-learned-late.md) | an uplink's speed is learned late | fixed | `TestTheRoleLeavesAnUplinkThatHasSlowedWithinTwoMinutes` |
| [R1740](R1740-lua-libraries-differ-at-their-edges.md) | more of Lua's functions gave other results than in Redis | fixed | `TestLibraryCallsGiveWhatRedisDoes` |
| [R1741](R1741-a-recovery-excuses-a-late-arc.md) | the checker excused a late arc once it was recovered | fixed | `TestARecoveryStartsItsArcsClockAgain` |
| [R1780](R1780-a-collapse-hangs-the-checker.md) | a collapsed run hung the checker | fixed |  |
| [R1781](R1781-merge-lacks-a-payments-history.md) | `merge` panicked on payments with histories | fixed | `TestPruningKeepsTheHistoryOfAKeptPayment` |
| [S1](S1-split-invitations.md) | four lying voters got eight seats | fixed |  |
| [S2](S2-dropped-holdings.md) | newcomers that missed their own handoff came back blank | fixed | `TestNewVotersThatMissTheirHandoffStillCount` |
| [S3](S3-missed-split.md) | a voter that slept through a split was blank in one half | fixed | `TestVotersThatMissedASplitCountInBothHalves` |
| [S4](S4-dead-strangers.md) | dead strangers hid live ones | fixed |  |
| [S5](S5-public-seats.md) | phones took the last public seats | fixed |  |
| [S6](S6-two-faced-candidates.md) | liars with no vote kept dead voters seated | fixed | `TestAStrangerIsNotLeftOutForAFartherOne` |
| [S7](S7-late-changes.md) | cohorts went on changing for minutes after churn | fixed | `TestASlowNewcomerStandsByUntilTheNextChurn` |
| [S8](S8-interrupted-copy.md) | a copy that a restart interrupted never ended (also K17) | fixed | `TestAPeerThatRestartedDuringACopyCanLeave` |
| [S9](S9-copying-voter-barred.md) | an honest voter was barred while it copied its arc | fixed |  |
| [S10](S10-timers-change-cohorts.md) | the product's own timers changed cohorts | fixed |  |
| [S11](S11-fitful-stranger.md) | one stranger made every replacement take 93 s | fixed |  |
| [S12](S12-feigned-danger.md) | three liars unseated a voter that was away for 15 s | fixed |  |
| [S13](S13-few-offers.md) | willing peers were not found where few had room | fixed |  |
| [S14](S14-teased-standbys.md) | one stranger kept every honest peer from being ready | fixed |  |
| [S15](S15-last-arc-shed.md) | a peer that had shed its last arc never offered again | fixed |  |
| [S16](S16-slow-source.md) | a lying coordinator had honest voters barred by feeding them slowly | fixed | `TestACoordinatorCannotHaveHonestVotersBarred` |
| [S17](S17-metered.md) | no real peer could be metered | fixed | `TestAMeteredPeerOffersNothingUntilItIsToldOtherwise` |
| [SA1](SA1-new-voters-flood-their-links.md) | new voters fetched the same blocks over and over, while the arc was out | fixed | `TestNewVotersFetchTheLastBlocksOnce` |
| [SA2](SA2-verified-copy-thrown-away.md) | joins during a burst put the whole arc out of reach, on fast links | fixed | `TestAVerifiedCopyIsNotGivenUpForOneOfTheNextEpoch` |
| [SD1](SD1-a-trickle-stalls-after-a-cut.md) | a copy that trickled stood still for a minute after a short cut | fixed | `TestACopyThatTricklesGoesOnOnceACutHeals` |
| [ST1](ST1-dropped-recovery-published.md) | a dropped recovery was published by signing its file again | fixed | `TestADroppedRecoveryIsNotPublishedFromItsFile` |
| [ST2](ST2-dead-arc-is-healthy.md) | an arc that was out counted as healthy, and `recover --all` skipped it (also ST3, E48, J21) | fixed | `TestAnArcWhoseRunningVotersCannotServeIsOut` |
| [ST4](ST4-revoke-stops-an-arc.md) | `revoke` stopped an arc when a running voter was out of the steward's reach | fixed | `TestARevocationDoesNotCountOnADeadVoterWhenAnotherIsOutOfReach` |
| [ST5](ST5-wiped-voters-are-missing.md) | running voters that have no copy counted as missing | fixed | `TestWipedVotersThatRunHaltForARecovery` |
| [ST6](ST6-dismissal-undone.md) | a dismissal was undone when its steward left | fixed | `TestADismissalOutlastsTheStewardWhosePeersItNames` |
| [ST7](ST7-draft-overwrites-recovery.md) | a new draft silently replaced an unfinished recovery | fixed | `TestANewDraftDoesNotReplaceAnUnfinishedRecovery` |
| [ST8](ST8-growth-past-a-lowered-quota.md) | an app that is over a lowered quota goes on growing | **open** | `TestAnAppThatIsOverALoweredQuotaGrowsInNoArc` |
| [ST9](ST9-another-first-day-wiped-the-month.md) | another `--month-starts` wiped the month's count | fixed | `TestAnotherFirstDayDoesNotWipeTheMonth` |
| [SW1](SW1-a-silent-coordinator-was-waited-for.md) | a client waited for a coordinator that it knew to be silent | fixed | `TestACoordinatorThatFellSilentBetweenCallsIsNotWaitedFor` |
| [SY1](SY1-one-guide-could-vouch-for-nobody.md) | after a loss, a ring with one public peer took in no newcomer that cannot be dialled | fixed | `TestHomesThatNobodyCanDialServeThroughARelay` |
| [SY2](SY2-starving-carriers-keep-an-arc-slow.md) | carriers that starve a few voters could keep an arc slow | fixed | `TestLyingOrDeadCarriersOnlyDelayAnArcBriefly` |
| [SY3](SY3-a-standby-caught-up-late.md) | after a flood, a standby began to catch up late | fixed | `TestOverloadIsRefusedEarlyAndEndsWithItsCause` |
| [ST10](ST10-steward-cannot-publish.md) | a steward whose admission key was revoked could not publish | fixed | `TestAStewardWhoseAdmissionKeyIsRevokedStillPublishes` |
| [ST11](ST11-revocation-not-everywhere.md) | `revoke` exited 0 while some arcs still obeyed the key (also KN11) | fixed | `TestARevocationSucceedsOnlyOnceEveryArcHasIt` |
| [ST12](ST12-old-council-returns.md) | a leftover file repeated a finished change of council | fixed | `TestALeftoverFileRepeatsNoChangeOfCouncil` |
| [ST13](ST13-apps-after-a-split.md) | after a split, `apps` counted nothing | fixed | `TestUsagesAreExactOrSaySoRightAfterASplit` |
| [T1](T1-sleeping-sender.md) | a write applied twice after its machine slept (also P1) | fixed | `TestAWriteFromAPhoneThatSleepsAppliesOnce` |
| [T2](T2-large-intents.md) | a large transaction kept its keys locked for minutes | fixed | `TestALargeTransactionFreesItsKeys` |
| [T3](T3-slow-coordinator-clock.md) | a coordinator's slow clock stopped reads across arcs | fixed | `TestOneSlowClockDoesNotStopReadsAcrossArcs` |
| [T4](T4-lying-finisher.md) | a lying coordinator kept a dead client's keys locked | fixed | `TestOneCoordinatorCannotKeepADeadClientsKeysLocked` |
| [T5](T5-card-on-unsigned-step.md) | an app made coordinators disagree with their voters | fixed | `TestAnAppCannotMakeCoordinatorsDisagreeWithTheirVoters` |
| [T6](T6-unmetered-reads.md) | scans by an empty app stopped every holder of an arc (also G6) | fixed | `TestOneQueryReadsLessThanAWholeBlockMay` |
| [T7](T7-backdated-reads.md) | a read-only device stopped all writes to a key | fixed | `TestAReadOnlyDeviceCannotStopWrites` |
| [T8](T8-counts-after-splits.md) | an app with no keys was told that its quota was used | **open** | `TestAnAppGrowsPastNoShareDuringARecount` |
| [T10](T10-marks.md) | `AbsentSince` missed a key that was made and deleted | fixed | `TestAMarkFromRules3NeverHolds` |
| [T11](T11-clocks-that-were-ahead.md) | clocks that were ahead left a write that applied twice (also R60) | fixed | `TestAnAttemptSignedDuringALeapAppliesOnce` |
| [T12](T12-quota-by-width.md) | an app got `full` far below its quota | fixed | `TestOneListCanUseMostOfAQuotaAndThenAnother` |
| [T13](T13-live-exports.md) | an ordinary live app could not be exported at one instant | fixed | `TestALiveLedgerCanBeExported` |
| [T14](T14-busy-list-watch.md) | a watch of a busy long list gave nothing | fixed | `TestAWatchOfABusyLongListGivesItsState` |
| [T15](T15-greedy-app.md) | one busy app stopped another on home uplinks (also G8) | fixed | `TestAGreedyAppDoesNotStarveAnotherOnHomeUplinks` |
| [T16](T16-proof-of-years.md) | a proof of years blocked a peer and fitted no message | fixed | `TestAColdProofArrivesHoweverLongTheStewardsAreAway` |
| [T17](T17-busy-scan.md) | a ledger in use could not be scanned | fixed | `TestALedgerInUseCanBeScanned` |
| [T18](T18-crowded-id.md) | an app left an intent that never ended | fixed |  |
| [T19](T19-silent-refuser.md) | one silent voter kept an expired card's keys locked | fixed | `TestAnExpiredCardsIntentEndsWithOneSilentVoter` |
| [TB1](TB1-three-lying-partners.md) | an entry whose three partners all lied never had a table | fixed | `TestAnEntryWhosePartnersAllHidePostsFindsOthers` |
| [TB2](TB2-a-restart-knocked-at-the-same-sixteen.md) | a whole ring's restart knocked at the same sixteen homes | fixed | `TestARestartedPeerKnocksOnlyIfItsFullTableFailsIt` |
| [TE1](TE1-a-waiting-write-ran-after-its-resend.md) | a Redis write that was still waiting ran after its resend | fixed | `TestAWriteThatHadNotBegunAtItsHangUpIsAppliedOnce` |
| [TE2](TE2-a-resend-was-read-before-the-close.md) | a Redis resend was read before the close | fixed | `TestAResendThatIsReadBeforeTheCloseIsNotApplied` |
| [TE3](TE3-a-script-that-had-heard-was-refused.md) | a script that had heard its reply was refused on its next run | fixed | `TestAScriptThatHeardItsOnlyReplyCanBeRunAgain` |
| [TE4](TE4-a-line-spread-an-outage.md) | a shared line spread one arc's outage | fixed | `TestAnotherCallersLostArcFailsNoScriptOnSoundKeys` |
| [TE5](TE5-a-brief-read-of-a-busy-key-failed.md) | `EXISTS` of a busy key and a quiet one failed | fixed |  |
| [TE6](TE6-an-answered-write-was-resent-before-the-close-was-read.md) | an answered write of a pipeline was resent before the close was read | fixed | `TestAResentPipelineThatIsReadBeforeTheCloseRepeatsNoAnsweredWrite` |
| [TL1](TL1-contended-writes-stay-slow.md) | contended writes can stay slow long after a pause | **open** | `TestTransactionsOnTwelveListsRecoverFromAPause` |
| [TP1](TP1-a-delete-after-an-add.md) | a queued delete erased what another device had added | fixed | `TestADeleteAfterTheCopysOwnAddsClashesOnlyIfAnotherHasAddedToo` |
| [TP2](TP2-a-read-went-on-after-its-retraction.md) | a read that had been taken back could still succeed | fixed | `TestAReadThatWasTakenBackIsOfOneInstant` |
| [TQ1](TQ1-an-import-forgot-a-trim.md) | after an import, a statement did not say that its history had been trimmed | fixed, with a limit | `TestOfficersAndSparesFromTheCommandLineSurviveRestores` |
| [TQ2](TQ2-an-accounts-watch-had-no-hints.md) | a watch on an account heard of a payment up to 20 s late | fixed | `TestAPayeeHearsOfAPaymentAtOnce` |
| [TQ3](TQ3-an-overtaken-import-came-back.md) | an import that had been taken over came back, and undid the later one | fixed | `TestAnImportThatWasTakenOverNeverComesBack` |
| [TQ4](TQ4-a-spare-brought-a-struck-pass-back.md) | making a spare brought back a pass that had just been shut out | fixed | `TestASpareThatRacesATakeOverBringsNoPassBack` |
| [TQ5](TQ5-a-restore-left-an-officer-her-links.md) | an officer whose office a restore had ended could still use her invitations | fixed | `TestARestoreThatEndsAnOfficeVoidsHerInvitations` |
| [TQ6](TQ6-failed-spares-filled-the-list.md) | each spare that failed used up one of a member's 8 places | fixed | `TestSparesThatAGroupRefusesUseUpNoPlaces` |
| [TR1](TR1-a-retraction-without-its-values.md) | an honest coordinator's data came to differ from its voters', and an app lost room for good | fixed | `TestAVoteThatTakesAYesBackFreesAllTheRoomThatItReserved` |
| [TS1](TS1-a-hook-raced-with-itself.md) | a test's hook raced with itself | fixed | `TestAnExportNeverHidesHalfOfATransactionInAShortLivedKey` |
| [TW1](TW1-a-resend-that-the-gateway-cannot-see.md) | a Redis resend that the gateway cannot see | **open** | `TestAResendThroughAnotherGatewayIsNotApplied` |
| [TW2](TW2-a-newcomer-took-a-removed-members-account.md) | a newcomer took a removed member's account (`same-name`) | fixed | `TestMembersAndAccounts` |
| [TW3](TW3-an-import-dropped-fields.md) | an import dropped fields in silence | fixed | `TestNoFieldOfAMembersRecordIsDroppedInSilence` |
| [TW4](TW4-a-retry-loop-froze-a-tab.md) | retrying at once froze a tab (`retry-freezes`) | fixed |  |
| [TX1](TX1-a-late-transfer-froze-an-account.md) | a transfer that began late in an outage froze a sound arc's account (also PC2) | fixed | `TestAnIdleClientPlacesNoIntentLateInAnOutage` |
| [TX2](TX2-half-a-transfer-in-a-sorted-page.md) | one page of `Sorted` showed half of a transfer | fixed | `TestASortedPageShowsNoHalfOfATransfer` |
| [TX3](TX3-usage-blamed-sound-arcs.md) | under a deadline, `Usage` named sound arcs as missing | fixed | `TestUsageUnderADeadlineMissesOnlyTheSilentArc` |
| [TX4](TX4-a-length-without-an-acknowledged-entry.md) | a write gave a collection's length without an acknowledged entry | fixed | `TestAWriteGivesNoLengthWhileAnotherInsertIsPending` |
| [TX5](TX5-a-false-invalid-across-arcs.md) | a guarded op across arcs ended `invalid`, though its key suited it whenever its check held | fixed | `TestAnUnsuitedOpKeepsItsKeyAsItIsUntilTheOtherArcsHaveVoted` |
| [TX6](TX6-a-bulk-delete-counted-too-many.md) | `DeleteGroup` counted keys that it had not deleted | fixed | `TestBulkDeletesAtOnceCountEachKeyOnce` |
| [TX7](TX7-a-full-app-could-not-delete-small-keys.md) | an app that was over its quota could not delete small keys | fixed | `TestAnAppWithNoRoomForRequestsCanStillDeleteSmallKeys` |
| [TX9](TX9-a-second-watcher-hid-a-hint.md) | a group's second watcher made the first miss a hint | fixed | `TestAGroupsSecondWatcherCostsTheFirstNoHint` |
| [U1](U1-ending-block-of-another-arc.md) | an ending block could hand over another arc | fixed | `TestACapturedArcCannotWriteInAnother` |
| [U2](U2-one-arc-stops-a-peer.md) | a captured arc could stop a peer and condemn its store | fixed | `TestACapturedArcsCopyCannotCondemnAStore` |
| [U3](U3-page-outside-its-arc.md) | a captured arc could hide other arcs from a scan | fixed | `TestACapturedArcCannotHideAnothersKeysFromAScan` |
| [U4](U4-hearsay.md) | a captured arc used up an app's room elsewhere | fixed | `TestACapturedArcCannotUseUpAnAppsRoomInAnother` |
| [U5](U5-expired-card.md) | an expired card wrote through a lying coordinator | fixed | `TestAnExpiredCardCannotWriteThroughALyingCoordinator` |
| [U6](U6-false-size.md) | a captured arc's false size made other arcs full | fixed | `TestACapturedArcsFalseSizeCannotFillAnother` |
| [U7](U7-copy-outside-its-arc.md) | a copy could write any key of the store | fixed | `TestACopyOfACapturedArcCannotWriteOutsideIt` |
| [V3](V3-lapsed-ids-keep-an-arc-full.md) | lapsed request ids kept an arc full | fixed, with a limit | `TestLapsedIDsDoNotKeepAnArcFull` |
| [V23](V23-a-groups-watch-on-a-slow-line.md) | on a slow line, a group's watch downloaded for ever and gave nothing | fixed | `TestAGroupsWatchFitsItsPagesToASlowLine` |
| [V25](V25-loaded-script-forgotten.md) | other clients' `EVAL`s pushed out a loaded script | fixed | `TestALoadedScriptOutlastsOthersEvals` |
| [V26](V26-hot-multi-was-refused.md) | a rate limit in `MULTI` was refused at 20 hits a second | fixed | `TestOneGatewaysWritesToAHotKeyDoNotDefeatEachOther` |
| [V28](V28-a-watch-could-not-be-returned.md) | in TypeScript, `return()` did not end a waiting watch | fixed |  |
| [V29](V29-open-waited-for-storage.md) | a page's `open()` waited for IndexedDB without limit | fixed |  |
| [V40](V40-idle-connections-hid-a-write.md) | idle connections made a gateway forget a write | fixed | `TestAWriteThatCannotBeNotedIsNotSent` |
| [V41](V41-readers-exhausted-a-gateway.md) | sixty readers of one list killed a gateway | fixed | `TestCallersPastTheGatewaysMemoryAreRefusedUntilOthersHaveRead` |
| [V42](V42-a-hot-key-beside-an-own-key.md) | a script on a hot key failed if it also had a key of its own | fixed | `TestScriptsThatShareOnlyAHotKeyDoNotDefeatEachOther` |
| [V43](V43-writes-fill-a-deep-buffer.md) | a client's writes filled its home's uplink queue | fixed | `TestManyMiddlingWritesKeepTheHomesQueueShort` |
| [V44](V44-a-cut-off-watch-never-rested.md) | a watch behind a dead line never rested | fixed | `TestAWatchBehindADeadLineRestsAndHasNewsSoonAfterItReturns` |
| [V45](V45-asking-about-a-key-downloaded-it.md) | asking about a key downloaded it | fixed | `TestAnAnswerWithNoContentsFetchesNone` |
| [V46](V46-sorted-fetched-names-again.md) | `Sorted` fetched a group's names again and again | fixed | `TestCallersThatComeTogetherShareOneListing` |
| [V47](V47-commands-withdrew-each-other.md) | commands that ran side by side withdrew each other's writes | fixed | `TestAWriteThatAnotherDriverHasJustNotedIsWithdrawnOnlyIfItDoesNotEnd` |
| [W1](W1-guessed-attempt.md) | a liar applied a write that had ended `unavailable` | fixed | `TestAWriteThatEndsUnavailableIsNeverApplied` |
| [W2](W2-late-resend.md) | a resend within the hour outlived its id | fixed | `TestAResendWithinTheHourAppliesOnce` |
| [W3](W3-holders-without-a-statement.md) | `recover --accept-loss` could not use holders that had all the data | fixed | `TestASurvivorThatMissedTheLastProposalCanBeRecovered` |
| [X1](X1-brief-silence.md) | a steward's command gave up after a moment's silence | fixed | `TestAStewardWaitsOutABriefSilence` |
| [X2](X2-long-pipeline.md) | a long Redis pipeline hung | fixed | `TestAPipelineThatIsSentWholeBeforeAnyReplyIsReadIsAnswered` |
| [X3](X3-stalled-callers.md) | a stalled HTTP client was held without end | fixed | `TestAStalledCallerIsLetGo` |
| [X4](X4-watch-proxy-outage.md) | watches behind nginx, and in an outage | fixed | `TestAResumedWatchWaitsOutAnOutageAndPassesAProxy` |
| [X5](X5-hung-sync.md) | a voter whose syncs hung called itself healthy | fixed | `TestASyncThatHangsIsReportedUntilItEnds` |
| [X6](X6-gateway-stop.md) | stopping a gateway cut off applied Redis writes | fixed | `TestAGatewayThatStopsAnswersWhatItHasBegun` |
| [Y1](Y1-handing-over-another-arc.md) | a captured arc could hand over any other | fixed | `TestACohortHandsOverOnlyItsOwnArcAndGeneration` |
| [Y2](Y2-strangers-no.md) | a captured arc undid half of a transaction that did not touch it (also R61) | fixed | `TestAnArcThatATransactionDoesNotTouchCannotBreakIt` |
| [Y3](Y3-leaked-secret.md) | after a leaked file was revoked, each start still sealed a write with its secret | fixed | `TestNoWriteIsSealedWithALeakedSecretAfterItsRevocation` |
| [Y4](Y4-borrowed-signature.md) | retired keys could borrow an honest voter's signature | fixed | `TestRetiredKeysCannotBorrowAnHonestVotersSignature` |
| [Y5](Y5-fingerprints.md) | an old file could test guesses at values that the new secret sealed | fixed | `TestAnOldFileCannotTestGuessesAtANewValue` |
| [Y6](Y6-wiped-voters.md) | a wiped voter that had caught up still let f liars fork the arc | fixed | `TestABlankVoterGivesNoWordUntilItHasRecovered` |
| [Y7](Y7-another-arcs-time.md) | a captured arc's time got a write to other arcs applied twice | fixed | `TestACapturedArcsTimeCannotGetAnotherArcsWriteAppliedTwice` |
| [Z1](Z1-old-visit.md) | an old visit to an arc that had split dropped both halves | fixed | `TestPeersRecalledToHalfOfTheirOldArcCanVote` |
