# R1601: a growing load waits for the next question about room

**Fixed.** An arc whose load jumped could stay for 15 s more with a coordinator that cannot carry it, and leave writes unanswered meanwhile. Nothing saved is lost.

**Concerns** apps.

**Cause.** A coordinator asks who has room every 15 s, and a voter that leads another arc offers a share by load. So a no to the smaller load stands for the larger.

**Shows.** In `target-storm`, seed 5300, the hottest arc's one voter on fibre said no at 3 s and yes at 18 s. [A patch](../../experiments/imports/README.md) asks again sooner, but [another test failed with it](../finding-the-faster-uplink.md).

**Fix.** A coordinator asks again as soon as its load has doubled. Meanwhile [carriers](../carriers.md) send what its uplink cannot.

**Test.** `TestACoordinatorAsksAgainOnceItsLoadHasOutgrownTheAnswers`.
