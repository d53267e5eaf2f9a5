# CL6: TypeScript options with getters lost their floor and request id

**Found by** a tester of clients.

**Showed.** A debit of 80 from 100, with a floor of 0 and an id, was sent twice and left -60.

**Cause.** A spread copies only an object's own fields, and a class's getters are its prototype's.

**Fix.** `fieldsOf` reads those too, in options, ops and checks. A `timeoutMs` that is undefined now gives the client's.

**Test.** `mistakesChangeNothing` in TypeScript.

**Cost.** Not measured.
