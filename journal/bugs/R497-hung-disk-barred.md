# R497: an honest voter whose disk hung was barred

**Found by** a tester of the core, on five real peers.

**Showed.** Under a put every 4 s, one voter's syncs hung. It kept its seat for over two minutes without voting, and was then barred for 15 minutes, so the arc had no standby after the disk was back.

**Cause.** A summons is answered only after a sync. The peer was still heard, so nobody took it for absent. Only a voter that was copying had an excuse.

**Fix.** A voter whose disk has answered nothing for 10 s gives the same excuse. The others then question it, and replace it as an absent one.

**Test.** `TestAVoterWhoseDiskHangsIsReplacedAndNotBarred`.

**Cost.** None: a liar could already give that excuse.
