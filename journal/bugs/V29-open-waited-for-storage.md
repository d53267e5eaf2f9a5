# V29: a page's `open()` waited for IndexedDB without limit

**Found by** a tester of everyday cases.

**Showed.** One tab was suspended while another deleted the site's databases. `open()` then gave neither a client nor an error.

**Cause.** A request waits behind a blocked deletion, and had no timeout.

**Fix.** Each use of IndexedDB fails after 10 s. The client then goes on as where storage is forbidden.

**Test.** "one opens though IndexedDB never answers" in TypeScript.

**Cost.** Such a client remembers nothing.
