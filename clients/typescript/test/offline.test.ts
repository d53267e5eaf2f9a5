// OFFLINE_MINUTES=120 keeps the tabs offline for longer than arcs remember a request id.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { open, type Client, type Local } from "ringcohort";
import { forbid, scratch, startBrowser, startRing } from "./harness.js";
import { patient } from "./uses.js";

declare global {
  const db: Client;
  const copies: Record<string, Local>;
  /** How many more steps the tab lives for. A step is the start or the end of an append to its store. */
  const life: { steps: number; ended: Promise<void> };
}

/** Runs in a tab. Once that is dead it neither stores, sends nor hears. */
function makeMortal(steps: number, online: boolean) {
  let end: () => void;
  const life = { steps, ended: new Promise<void>((resolve) => (end = resolve)) };
  const lives = () => life.steps-- > 0 || (end(), false);
  const add = Reflect.get(IDBObjectStore.prototype, "add");
  IDBObjectStore.prototype.add = function (...given) {
    if (!lives()) throw new Error("dead");
    const { oncomplete } = this.transaction;
    this.transaction.oncomplete = (event) => {
      if (lives()) oncomplete?.call(this.transaction, event);
    };
    return add.apply(this, given);
  };
  globalThis.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      if (!online) throw new Error("no signal");
      super(url);
    }
    override send(bytes: Uint8Array) {
      if (life.steps >= 0) super.send(bytes);
    }
  };
  Object.assign(globalThis, { life, copies: {} });
}

/** Runs in a tab. Each edit leaves its name in the group's diary. It gives 0 if the tab died in the call. */
async function edit({ group, name, key }: { group: string; name: string; key: string }): Promise<number> {
  const queue = async () =>
    (copies[group] ??= await db.local(group)).queue({ ops: [{ op: "append", key: `{${group}}diary`, value: name }, { op: "put", key: `{${group}}${key}`, value: name }] });
  return Promise.race([queue().catch(() => life.ended), life.ended]).then((id) => id ?? 0);
}

const steps = 14;
const offlineMs = 60_000 * Number(process.env.OFFLINE_MINUTES ?? 0);

test("two tabs edit offline and are killed at each step, and every edit lands once or is reported", { timeout: 600_000 + offlineMs }, async (t) => {
  const [ring, browser] = await Promise.all([startRing(t, ["--peers", "4", "--cohort", "4"]), startBrowser(t)]);
  const other = await open(ring.device, patient);
  t.after(() => other.close());
  const tab = async (online: boolean, steps = Infinity) => {
    const page = await browser.tab(`${forbid("WebTransport")}; (${makeMortal.toString()})(${steps}, ${String(online)})`);
    await page.evaluate(async ([device, options]) => Reflect.set(globalThis, "db", await ringcohort.open(device, options)), [ring.device, patient] as const);
    return page;
  };
  const groups: string[] = [];
  const edits: { group: string; name: string; key: string; id: number }[] = [];
  const editIn = async (page: Page, group: string, key: string) => {
    const given = { group, key, name: `edit ${edits.length}` };
    edits.push({ ...given, id: await page.evaluate(edit, given) });
  };

  // Each group is left as a tab that died at one step would leave it.
  const diary = async (group: string) => (await other.items(`{${group}}diary`, { limit: 1000 })).items?.map((item) => item.value) ?? [];
  const killAtEachStep = async () => {
    for (let step = 0; step < steps; step++) {
      const [page, group] = [await tab(true, step), `group${groups.length}`];
      groups.push(group);
      await editIn(page, group, "mine");
      await page.evaluate((group) => Promise.race([life.ended, copies[group]?.sync().catch(() => undefined)]), group);
      await page.close();
    }
  };

  // Tabs differ in how many steps come before the answer, so one pass can miss that step.
  const tabs: Page[] = [];
  let appliedUnheard = 0;
  for (let pass = 0; pass < 6 && appliedUnheard === 0; pass++) {
    await killAtEachStep();
    while (tabs.length < 2) tabs.push(await tab(false));
    for (const group of groups.slice(-steps)) {
      const { waiting } = await (tabs[0] as Page).evaluate(async (group) => (copies[group] = await db.local(group)).status(), group);
      appliedUnheard += Number(waiting === 1 && (await diary(group)).length === 1);
    }
  }
  assert.ok(appliedUnheard > 0, "no tab died between a write and its answer");
  const rounds = 4;
  for (let round = 0; round < rounds; round++) {
    for (const group of groups) for (const page of tabs) await editIn(page, group, round === 1 ? "shared" : "mine");
    await tabs.shift()?.close();
    tabs.push(await tab(false));
    await sleep(offlineMs / rounds);
  }
  await Promise.all([...groups.map((group) => other.put(`{${group}}shared`, "another's")), ...tabs.map((page) => page.close())]);

  const settle = async () =>
    (await tab(true)).evaluate((groups) => Promise.all(groups.map(async (group) => db.local(group).then((copy) => copy.sync().then(() => copy.status())))), groups);
  const [statuses] = await Promise.all([settle(), settle()]);
  for (const [i, group] of groups.entries()) {
    const [applied, own] = [await diary(group), edits.filter((edit) => edit.group === group)];
    assert.deepEqual(applied, own.filter(({ id, key, name }) => key === "mine" && (id !== 0 || applied.includes(name))).map(({ name }) => name), group);
    assert.deepEqual(statuses[i]?.clashes.map(({ id, problem }) => [id, problem.code]), own.filter(({ key }) => key === "shared").map(({ id }) => [id, "check_failed"]), group);
  }
  t.diagnostic(`${edits.length} edits; ${appliedUnheard} had been applied unheard`);
});

test("Node processes that share a copy, and are killed, apply each write once", async (t) => {
  const [ring, dir] = [await startRing(t, ["--peers", "4", "--cohort", "4"]), scratch()];
  const writer = `
    const db = await (await import("ringcohort")).open(process.env.DEVICE, { remember: false });
    const copy = await db.local("g", { dir: process.env.DIR });
    for (let n = 0; ; n++) {
      const value = process.pid + " " + n + " " + "x".repeat(20_000);
      await copy.queue({ ops: [{ op: "append", key: "{g}diary", value }] });
      console.log(process.pid + " " + n);
    }`;
  const confirmed: string[] = [];
  const killAfter = async (lines: number) => {
    const child = spawn(process.execPath, ["--input-type=module", "-e", writer], { env: { DEVICE: ring.device, DIR: dir }, stdio: ["ignore", "pipe", "inherit"] });
    child.stdout.on("data", (text: Buffer) => {
      const news = text.toString().trim().split("\n");
      confirmed.push(...news);
      if ((lines -= news.length) <= 0) setTimeout(() => child.kill("SIGKILL"), 20 * Math.random());
    });
    assert.deepEqual(await once(child, "close"), [null, "SIGKILL"]);
  };
  await Promise.all([5, 12, 20].map(async (lines) => killAfter(lines).then(() => killAfter(lines))));
  const db = await open(ring.device, patient);
  t.after(() => db.close());
  const copy = await db.local("g", { dir });
  await copy.sync();
  const applied = (await db.get("{g}diary")).items?.map((item) => item.value?.replace(/ x+$/, "")) ?? [];
  assert.equal(new Set(applied).size, applied.length);
  assert.deepEqual([confirmed.filter((name) => !applied.includes(name)), (await copy.status()).clashes], [[], []]);
});
