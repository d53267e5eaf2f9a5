# F4: small pushes used up an app's quota

**How it showed.** 139 pushes of one byte filled a quota of 10 MB.

**Cause.** Each push read the list's first item to learn the length, and holders remember a write's results.

**Fix.** It asks for the page after the last item.

**Test.** `TestSmallPushesDoNotUseUpAnAppsQuota`.

**Cost.** None.

**What failed.** Nothing else was tried.
