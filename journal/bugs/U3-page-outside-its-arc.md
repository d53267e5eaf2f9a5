# U3: a captured arc could hide other arcs from a scan

**How it showed.** It signed a page whose sequel lay at the ring's end. The scan ended with no error and no keys.

**Cause.** The client took a page's keys and cursor unchecked.

**Fix.** `Client.inOrder`: each key and the sequel lie in the signing arc, in the group if one was asked for, and after the cursor and each other. Any other page is `unavailable`.

**Test.** `TestACapturedArcCannotHideAnothersKeysFromAScan`.

**Cost.** A hash for each listed key. A captured arc can still make a scan fail, or draw it out.

**What failed.** Nothing else was tried.
