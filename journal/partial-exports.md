# Exporting part of an app

One arc that was out stopped every export, just when a backup was most wanted.

| Question | Choice | Rejected |
|---|---|---|
| How is a group read? | By listings, which give the arc's counts of erasures if asked. A snapshot pins only that arc | A scan from its position. A limited device may not scan, and a neighbour's lock could stop it |
| When is an arc missing? | Once a page has failed three times, twice with the link to itself. It then stays out of every pass, and of the snapshot | At the first timeout, which a crowded link causes too |
| How wide is it? | It is halved for as long as lookups across it find a smaller arc | The last arc heard of there. On real peers that was an ancestor, and a sound arc was left out with the dead one |
| How does the file say so? | In a first line, under the checksum. Earlier releases refuse the whole file | In tabs and spaces, like the checksum. An earlier `import --replace` would then delete all that the file lacks |
| What if `--out` names the last whole export? | It is kept as `FILE.whole` | Replacing it, though it may be the only copy of the missing keys. Refusing, which leaves a nightly job with nothing new |

The keys that are there are of one instant. An arc also counts as missing if one of the app's keys there stays locked by a transaction with an arc that is out.
Waiting out the timeouts took 40 s for one missing arc, and 60 to 70 for two, on 12 real peers.
