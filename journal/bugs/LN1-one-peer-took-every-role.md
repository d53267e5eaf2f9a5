# LN1: on one network, one peer took every arc's role

**Showed.** Gets at full load sometimes ran at a third of their rate, with a p99 of 2 s and cores idle.

**Cause.** Near peers talk over TCP, so no uplink was ever measured, and probes read only how busy each machine was. Every coordinator passed its role to the voter with the luckiest probe.

**Fix.** A peer that sends only to near peers has `host.LocalRate`, and agrees to one heavy arc at a time. [The trace](../beside-etcd.md#the-slow-state).

**Tests.** `TestAPeerIsLocalOnlyWhileAllThatItSendsToAreNear`, `TestRolesOnALocalNetworkDoNotFollowProbes`, `TestAVoterOnALocalNetworkAgreesToOneHeavyArcAtATime`.

**Cost.** A starved machine on such a network gives up its heavy arcs 5 s apart. Copies that can wait go faster there.
