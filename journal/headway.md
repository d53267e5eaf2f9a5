# Headway

**The problem.** One account on the median arc missed its goal of 1,400 transfers a second, though the coordinator's uplink was a third empty. Each block's size and time showed why:

| Certified at, ms | Entries | Took, ms |
|--:|--:|--:|
| 26,174 | 243; 0; 47; 42 | 270; 270; 241; 201 |
| 26,410 | 233; 0; 7; 39 | 236; 236; 226; 172 |
| 26,650 | 272; 24; 0; 45 | 239; 239; 239; 196 |

Four blocks may be in flight, and they had bunched as buses do. One that follows a pause is large and slow, and the next three wait for it at the voters. All four are certified together, so their commits leave together, nearly empty, and fill the window.
Entries then wait a whole round for the next place. Evenly spaced, the same load has blocks of about 50, which take 150 ms.

**The rule.** In a laden arc beyond a local network, a block that fills the window keeps a quarter of a round from the last, even if it commits one. The round is the beat's, which liars cannot stretch.
A certificate is not taken in until its commit may leave, since one that is passed over cannot be named.
