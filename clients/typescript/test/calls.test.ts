import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import * as library from "ringcohort";
import { beginningAt, forbid, startBrowser, startRing } from "./harness.js";
import * as uses from "./uses.js";

const names = ["everyCall", "mistakesChangeNothing", "watches", "groups", "aLocalCopy", "members", "officersAndTills", "aRetryLoopLetsTimersRun", "aDoorAndACoordinatorDie"] as const;

async function ringFor(t: TestContext, way: library.Way) {
  const ring = await startRing(t);
  const { coordinator } = JSON.parse(ring.run("locate", "payer", "--json")) as library.Location;
  const door = ring.peers.find((peer) => peer.id !== coordinator) ?? assert.fail();
  const narrow = beginningAt(ring.device, [door]);
  assert.notEqual(narrow, ring.device);
  return { given: { device: ring.device, owner: ring.newOwner(), narrow, door: door.id, way, dir: ring.dir }, kill: (id: string) => ring.kill(id) };
}

test("in Node", async (t) => {
  const { given, kill } = await ringFor(t, "websocket");
  for (const name of names) await t.test(name, () => uses[name](library, given, kill));
});

for (const [title, way, first] of [
  ["with WebSocket forbidden, as on an HTTPS page", "webtransport", forbid("WebSocket")],
  ["where WebTransport gets no answer", "websocket", "WebTransport = class { ready = new Promise(() => {}); closed = this.ready; close() {} }"],
] as const) {
  test(`in Chromium, ${title}`, async (t) => {
    const [{ given, kill }, browser] = await Promise.all([ringFor(t, way), startBrowser(t)]);
    const page = await browser.tab(first);
    const uncaught: Error[] = [];
    page.on("pageerror", (error) => uncaught.push(error));
    await page.exposeFunction("kill", kill);
    for (const name of names) {
      await t.test(name, () => page.evaluate(`import("/build/uses.js").then((uses) => uses.${name}(ringcohort, ${JSON.stringify(given)}, kill))`));
    }
    assert.deepEqual(uncaught, []);
  });
}
