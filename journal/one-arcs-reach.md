# What one arc's word can make others do

More than f voters of an arc can certify, vouch for and answer anything, and can name any peer as a member. This lists where that word is
acted on, by reading every use of a certificate, a copy and an answer, and what confines it. `ringlab search captured` plays most rows at
random. With any one of the fixes of Y1, U1, U2, U6 and U7 taken out, it finds harm within 100 seeds. It did not find U3 in as many.

| Its word | Makes | Confined by |
|---|---|---|
| A lineage | anyone trust a cohort, route to it and take its answers; holders give up their holdings | each heir is of the same arc or a half, and of the same generation (Y1) |
| | a peer store the path | a bound on its links (R10), and on a directory's long paths (R151) |
| | a peer or client forget other cohorts, to make room | they are fetched again. Those that waiting entries cite are pinned |
| | a voter sign for a cohort | it must follow that voter's last seats (Y4, R11). **Not if the voter never heard of its seat** (R14) |
| | a steward name an anchor | the anchor lies in that arc. A checkpoint retires a cohort wider than its anchors. It holds back no sibling's (R154), and adds a bounded number (R152) |
| A cohort's members | any peer copy the arc and run its blocks | distance, and the rows below. **A near peer's free room is not kept** (R153). Consent would not do, since neighbours hold both arcs |
| A copy | a peer write records | only keys of the arc (U7); one that cannot be read closes that holding (U2) |
| | a peer count bytes against its budget | they must be there (U6). Real junk stops at the arc's room (R12) |
| A fetched block | a peer run entries | they write only the arc's keys; a panic closes that holding (U2) |
| | a peer open new holdings | heirs tile the arc (U1) and fit its bytes (U6). A peer keeps 32 slivers, and 16 archives of an arc (R12) |
| | a peer spend time | the voters' bound on a block's work, and one on a message's (R12), and one on a run of empty blocks (R150) |
| A later cohort's commit | a peer delete released data | only the part that this cohort's arc covers |
| An answer or a receipt | a client end a request | only for positions in the arc, and by a result that names it (R330) |
| | a client list keys and move a cursor | within the arc, and forwards (U3) |
| | a client fill in results | only those of the arc's own ops (R61) |
| | a client date its attempts | each arc has its own clock (Y7) |
| A result, as evidence | another arc resolve an intent | only if the transaction has a key in the signing arc (Y2) |
| | another arc store and charge a record | see U4 |
| | another arc's coordinator merge certificates | only those that commit the same results (R61) |
| | another arc's voters fetch a lineage | bounds on what waits, for each key, and for peers and clients apart (L1) |
| A horizon, or evidence of neglect | records be dropped, or a peer be barred | only for its own positions, and from its own arc |
