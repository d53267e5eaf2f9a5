# PC27: a captured arc with no app's key can fill its holders' disks

**Open.** A captured arc can fill its holders' disks past their capacities, with no app's key to revoke.

**Past the bound.** A captured arc can fill its holders' disks past their capacities with marks of made-up apps' requests. It needs no app's key, so there is none to revoke. Their other arcs can then be `full`, or be shed.

**Concerns** volunteers.

**Found by** a tester of the promises. The holder was the unchanged program, and the arc's four voters were a patched build.

**Showed.** A standby with a capacity of 20 MB stored 47 MB, and 121 MB in a longer run. It stopped at 13 MB when the same voters signed puts that no app had. Nothing was lost.

**Cause.** Past its room, a holder [runs a fetched block whose entries a voter would admit](R250-voter-behind-for-good.md). That assumes that only signed entries grow an arc, as in [R331](R331-signed-writes-pass-the-room.md).
But a resolution needs only a cohort's "no", which a captured one can sign about itself, and it leaves a mark of about 140 bytes.
`hearsayBytes` bounds such marks for each app, and nothing shows that the app exists. Marks lapse by the arc's time, which the captors hold still.

**Test.** `TestACapturedArcWithNoAppsKeyCannotPassAHoldersBudget`, marked. A holder with a budget of 4 MB stores 7.2 MB.

**Tried, and dropped.** Past its room, a holder refused a fetched block with no signed vote. The marked test passed. But honest arcs have such blocks too, and an honest voter stayed behind:
`TestAVoterPastItsRoomLearnsTheCohortsThatItsBlocksCite` failed.

| To try | Mind |
|---|---|
| In new rules, one bound for the whole arc on marks and counts that rest on hearsay | One lying arc could then use it up for every app. A captured arc can stay on the old rules |
| Past the room, allow blocks with no signed vote only a little growth | An honest resolution can grow an arc too ([R400](R400-small-voter-stops.md)). Captors could replay one signed entry in each block, or have the peer vote |
