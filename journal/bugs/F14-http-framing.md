# F14: an HTTP/1.0 `PUT` saved an empty value, and a half-close cancelled a request

**How it showed.** A body with no `Content-Length` was taken as empty. A caller that closed its sending side got 503 or 504.

**Cause.** A missing length counted as 0, and requests ran under a context that Go cancels at the end of input.

**Fix.** Such a write gets 411. All but watches run until their own timeout. The caller with no token that sends no body is let go by X3's fix.

**Test.** `gateway/framing_test.go`, `TestAStalledCallerIsLetGo`.

**Cost.** A request whose caller has gone runs on until its timeout.

**What failed.** Nothing else was tried.
