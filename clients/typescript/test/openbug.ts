import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/** Marks a test that shows a bug which is not yet fixed, as internal/lab/openbug does in Go. One of its assertions must fail. */
export function fails(t: TestContext, id: string): (body: () => void) => void {
  return (body) => {
    if (process.env.RINGCOHORT_OPEN_BUGS === "fail") {
      body();
      return;
    }
    assert.throws(body, assert.AssertionError, `the test of open bug ${id} passed: if the bug is fixed, remove its mark and its known issue`);
    t.diagnostic(`expected failure, for open bug ${id}`);
  };
}
