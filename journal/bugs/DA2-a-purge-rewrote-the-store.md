# DA2: a purge rewrote the store many times over

**Fixed.** With the first version of [blob files](../values-apart.md), a purge of a 2.9 GB arc wrote 73 GB. No release had it.

**Cause.** A purge went in slices of 8 MB. Each took the latest writes down with it, which lie all over the arc, and every compaction put its values in order again.

**Fix.** Slices are as large as room allows, up to 256 MB, and each blob file is rewritten once, at the end. That purge now writes 4 GB, or 7 amid 64 random writes a second.

**Cost.** On a disk with little room the slices are still small. We have not measured that case at full size.
