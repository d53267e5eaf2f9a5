# R947: a censor that saves some of an app's small writes keeps its role

**Open.** A lying coordinator can make three in four of an app's small writes fail, and keep its role, if it saves one in every 20 s. No answer is wrong.

**Concerns** apps.

This was part of [R147](R147-large-writes-too-late.md), which is a limit because large writes may really be slow. No uplink explains a late write of five bytes while another app's 10 kB are saved twice a second.

**Shows.** The censor kept its role for the whole of a test's 110 s, on four seeds of four, and 22 of 30 writes failed.

**Cause.** [R140](R140-answers-too-late.md)'s rule needs 20 s in which none of an app's writes is saved. No fix was tried.

**Test.** `TestACoordinatorThatAnswersMostOfAnAppsWritesTooLateLosesItsRole`, which is marked.
