import assert from "node:assert/strict";
import { test } from "node:test";
import { Rests } from "../dist/rests.js";
import * as openbug from "./openbug.js";

const staysOpen = new Promise<void>(() => undefined);

/** The seconds at which a dead address is called, by a client that would call it in each. */
function calls(rests: Rests, seconds: number): number[] {
  return Array.from({ length: seconds }, (_, second) => second).filter((second) => rests.mayCall("dead", second * 1000) && (rests.failed("dead", second * 1000), true));
}

test("beside an open door, a dead one is called once in five minutes", () => {
  const rests = new Rests();
  rests.opened("live", staysOpen);
  assert.deepEqual(calls(rests, 601), [0, 300, 600]);
});

test("a page that has lost every door keeps probing, and one answer frees them all", () => {
  const rests = new Rests();
  rests.failed("other", 0);
  assert.deepEqual(calls(rests, 200), [0, 1, 4, 13, 40, 100, 160]);
  assert.equal(rests.mayCall("other", 200_000), false);
  rests.opened("dead", staysOpen);
  assert.equal(rests.mayCall("other", 200_000), true);
});

test("in a cut few handshakes are begun, however many doors there are, and none rests for it", () => {
  const rests = new Rests();
  rests.opened("live", staysOpen);
  const seconds = Array.from({ length: 20 }, (_, second) => second);
  assert.deepEqual(seconds.filter((second) => rests.mayCall(`door ${second}`, second * 1000)), [0, 1, 2, 3, 6, 15]);
  assert.equal(rests.mayCall("one more", 15_000), false);
  rests.failed("door 0", 4000);
  rests.opened("door 19", staysOpen);
  assert.equal(rests.mayCall("door 0", 20_000), true);
  assert.equal(seconds.filter((door) => rests.mayCall(`burst ${door}`, 20_000)).length, 2);
});

test("a door that has restarted is called again within two minutes, beside those of other arcs", (t) => {
  openbug.fails(t, "CL25")(() => {
    const rests = new Rests();
    rests.opened("another arc's", staysOpen);
    rests.failed("restarted", 0);
    const seconds = Array.from({ length: 120 }, (_, second) => second);
    assert.ok(seconds.some((second) => rests.mayCall("restarted", second * 1000)), "it was never called");
  });
});
