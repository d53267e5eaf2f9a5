# CL23: options that were a promise were ignored, and with them a guard

**Found by** a tester of the clients, as a lead.

**Showed.** In TypeScript, `add` with options that the program had forgotten to await ignored their `min`, and succeeded. `deleteGroup` ignored its `prefix` likewise, and deleted the whole group. A string, a number or null gave a write a plain `TypeError`.

**Cause.** `fieldsOf` found no fields in such a thing, which is what it finds in no options at all.

**Fix.** It keeps the thing as a field, which every call refuses as `invalid`.

**Tests.** `mistakesChangeNothing` and `groups`, in `clients/typescript/test/uses.ts`. Both failed before.

**Cost.** A program that passed null for its options must leave them out.

**What failed.** The first fix asked `instanceof Promise`. A tester saw that this misses another frame's promises, and any class with a `then`.
