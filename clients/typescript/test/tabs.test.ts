import assert from "node:assert/strict";
import { test } from "node:test";
import type { Txn } from "ringcohort";
import { beginningAt, forbid, startBrowser, startRing } from "./harness.js";
import { patient } from "./uses.js";

test("tabs", async (t) => {
  const [ring, browser] = await Promise.all([startRing(t), startBrowser(t)]);
  const example = /http:\S+\/example\//.exec(ring.greeting)?.[0] ?? assert.fail(ring.greeting);

  await t.test("neither the example nor a door serves a device's file", async () => {
    for (const url of [`${example}device.json`, `${example}..%2fbuild.js`, `${example}ringcohort/..%2fbuild.js`, `${example}ringcohort/..%2fpackage.json`, new URL("/device.json", example), `http://${ring.peers[0]?.addr ?? ""}/device.json`]) {
      assert.equal((await fetch(url)).ok, false, String(url));
    }
  });

  await t.test("one that closes in mid-payment pays once", async () => {
    const pay: Txn = { ops: [{ op: "add", key: "ada", amount: -30 }, { op: "add", key: "bo", amount: 30 }] };
    const given = { device: ring.device, pay, patient };
    const first = await browser.tab();
    // Once the payment has left, the tab hears nothing, so it never learns the outcome.
    await first.evaluate(async ({ device, pay, patient }) => {
      const state = { deaf: false };
      Reflect.deleteProperty(globalThis, "WebTransport");
      globalThis.WebSocket = class extends WebSocket {
        constructor(url: string | URL) {
          super(url);
          this.addEventListener("message", (event) => {
            if (state.deaf) event.stopImmediatePropagation();
          });
        }
      };
      const db = await ringcohort.open(device, patient);
      await db.add("bo", 1);
      const requestId = await db.newRequestId();
      localStorage.setItem("paying", requestId);
      state.deaf = true;
      void db.transact(pay, { requestId }).then(() => localStorage.removeItem("paying"));
    }, given);
    while (ring.run("get", "bo", "--timeout", "1m").trim() !== "31");
    await first.close();
    const balance = await (await browser.tab()).evaluate(async ({ device, pay, patient }) => {
      const db = await ringcohort.open(device, patient);
      await db.transact(pay, { requestId: localStorage.getItem("paying") ?? "" });
      return (await db.get("bo")).number;
    }, given);
    assert.equal(balance, 31n);
  });

  await t.test("a write is in IndexedDB before it leaves", async () => {
    const noted = await (await browser.tab(forbid("WebTransport"))).evaluate(async (device) => {
      const db = await ringcohort.open(device, { timeoutMs: 60_000, remember: "/noted" });
      const opening = indexedDB.open("ringcohort");
      await new Promise((resolve) => (opening.onsuccess = resolve));
      return new Promise<IDBValidKey[]>((resolve) => {
        const send = Reflect.get(WebSocket.prototype, "send");
        WebSocket.prototype.send = function (bytes: Uint8Array) {
          const paths = opening.result.transaction("files").objectStore("files").getAllKeys();
          if (bytes.length < 10_000) send.call(this, bytes);
          else paths.onsuccess = () => resolve(paths.result);
        };
        db.put("noted", "x".repeat(20_000)).catch(() => undefined);
      });
    }, ring.device);
    assert.match(JSON.stringify(noted), /noted\.unsettled\/\w+\.json/);
  });

  await t.test("one opens though IndexedDB never answers", async () => {
    const page = await browser.tab("indexedDB.open = () => new EventTarget(); AbortSignal.timeout = ((usual) => () => usual(1))(AbortSignal.timeout)");
    assert.equal(await page.evaluate(async (device) => (await ringcohort.open(device)).address(), ring.device), "");
  });

  await t.test("a new one finds the ring after the only peer in its file has gone", async () => {
    const only = ring.peers[0] ?? assert.fail();
    const visit = async () =>
      (await browser.tab()).evaluate(async (device) => {
        const db = await ringcohort.open(device, { timeoutMs: 60_000, remember: "/named/so that close reports errors" });
        await db.add("visits", 1);
        const { number } = await db.get("visits");
        await db.close();
        return number;
      }, beginningAt(ring.device, [only]));
    assert.equal(await visit(), 1n);
    ring.kill(only.id);
    assert.equal(await visit(), 2n);
  });
});

test("dead peers do not make Chromium shut a page out of the live ones", async (t) => {
  const [ring, browser] = await Promise.all([startRing(t, ["--peers", "16", "--cohort", "16"]), startBrowser(t)]);
  const page = await browser.tab(forbid("WebSocket"));
  await page.exposeFunction("kill", (id: string) => ring.kill(id));
  const deaths = await page.evaluate(
    async ({ device, patient }) => {
      const kill = Reflect.get(globalThis, "kill") as (id: string) => Promise<void>;
      const db = await ringcohort.open(device, patient);
      for (let i = 0; i < 5; i++) {
        await kill((await db.locate("deaths")).coordinator);
        await db.add("deaths", 1);
        for (let visit = 0; visit < 3; visit++) {
          const fresh = await ringcohort.open(device, patient);
          await fresh.get("deaths").finally(() => fresh.close());
        }
      }
      return (await db.get("deaths")).number;
    },
    { device: ring.device, patient },
  );
  assert.equal(deaths, 5n);
});

test("a page waits for a handshake that its browser holds back", async (t) => {
  const [ring, browser] = await Promise.all([startRing(t), startBrowser(t)]);
  const page = await browser.tab(forbid("WebSocket"));
  const sessions = await page.evaluate(
    async ({ device, patient }) => {
      const Transport = WebTransport;
      let sessions = 0;
      class Held {
        readonly #session: Promise<WebTransport>;
        readonly ready: Promise<unknown>;
        readonly closed: Promise<unknown>;
        incomingBidirectionalStreams: unknown;
        constructor(url: string, options: WebTransportOptions) {
          sessions++;
          this.#session = new Promise((held) => setTimeout(held, 6000)).then(() => new Transport(url, options));
          this.closed = this.#session.then((session) => session.closed);
          this.ready = this.#session.then((session) => ((this.incomingBidirectionalStreams = session.incomingBidirectionalStreams), session.ready));
        }
        close = () => void this.#session.then((session) => session.close());
      }
      Reflect.set(globalThis, "WebTransport", Held);
      await (await ringcohort.open(device, patient)).put("held", "back");
      return sessions;
    },
    { device: ring.device, patient },
  );
  assert.ok(sessions > 0);
});
