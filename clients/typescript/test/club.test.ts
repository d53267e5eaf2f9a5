// The example app, as `ringcohort dev` serves it to phones. SCREENSHOTS names a folder for pictures of it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { chromiumPath, forbid, scratch, startRing } from "./harness.js";

test("a club's members share a list, search and pay, with a signal or without", async (t) => {
  const elsewhere = join(scratch(), "ringcohort");
  copyFileSync("build/ringcohort", elsewhere);
  const ring = await startRing(t, ["--peers", "4", "--cohort", "4"], elsewhere);
  const example = /http:\S+\/example\//.exec(ring.greeting)?.[0] ?? assert.fail(ring.greeting);
  execFileSync("sh", ["-c", /^ +(\S+ invite app .*)$/m.exec(ring.greeting)?.[1] ?? assert.fail(ring.greeting)], { cwd: ring.dir, stdio: "pipe" });
  const browser = await chromium.launch({ executablePath: chromiumPath() });
  t.after(() => browser.close());

  const uncaught: Error[] = [];
  const phone = async (url: string) => {
    const context = await browser.newContext({ viewport: { width: 360, height: 640 }, deviceScaleFactor: 2, isMobile: true, hasTouch: true });
    context.setDefaultTimeout(60_000);
    context.on("weberror", (error) => uncaught.push(error.error()));
    await context.addInitScript(`if (origin !== "null" && localStorage.noSignal) { ${forbid("WebSocket")}; ${forbid("WebTransport")} }`);
    await context.addInitScript(`if (origin !== "null" && localStorage.neverStarts) WebAssembly.instantiate = () => new Promise(() => {})`);
    const page = await context.newPage();
    page.on("dialog", (dialog) => void dialog.accept());
    await page.goto(url);
    return page;
  };
  const signal = async (page: Page, has: boolean) => {
    await page.evaluate((has) => localStorage.setItem("noSignal", has ? "" : "1"), has);
    await page.context().setOffline(!has);
    await page.reload();
  };
  const look = async (page: Page, name: string) => {
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, `${name} is wider than the phone`);
    if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  };
  const rowOf = (page: Page, text: string) => page.locator("section li", { hasText: text });
  const add = async (page: Page, text: string) => {
    await page.getByLabel("A new item").fill(text);
    await page.getByRole("button", { name: "Add" }).tap();
    await rowOf(page, text).waitFor();
  };
  const pay = async (page: Page, sought: string, hours: number) => {
    await page.getByRole("link", { name: "Directory" }).tap();
    await page.getByLabel("Search").fill(sought);
    await page.waitForFunction(() => document.querySelectorAll("#people li").length === 1);
    await page.locator("#people").getByRole("button", { name: "Pay" }).tap();
    await page.getByLabel("Hours").fill(String(hours));
    await page.getByLabel("For").fill("the puncture");
    await look(page, "paying");
    await page.getByRole("dialog").getByRole("button", { name: "Pay" }).tap();
  };

  const owner = await phone(example);
  await owner.getByRole("link", { name: "invite a member" }).tap();
  await owner.setInputFiles("#file", "package.json");
  await owner.getByText("invalid: not an app file").waitFor();
  await look(owner, "owner's file");
  await owner.setInputFiles("#file", join(ring.dir, "club.json"));
  const invite = async (name: string, offers: string) => {
    await owner.getByLabel("Name").fill(name);
    await owner.getByLabel("Offers").fill(offers);
    await owner.getByRole("button", { name: "Invite" }).tap();
    await rowOf(owner, name).waitFor();
    return new URL((await owner.getByRole("link", { name: "This link" }).getAttribute("href")) ?? "", example).href;
  };
  const ada = await phone(await invite("Ada", "Sewing, maths"));
  const bo = await phone(await invite("Bo", "Bicycle repairs"));
  await invite("Zoë", "Gardening, lifts to the station");
  await look(owner, "owner");

  const markup = `<img src=x onerror="document.title='ran'"> & more`;
  for (const text of ["Milk", "Tea", markup]) await add(ada, text);
  assert.equal(await rowOf(bo, "<img").locator("span").textContent(), markup);
  assert.equal(await bo.locator("img").count(), 0);
  await rowOf(bo, "<img").getByRole("button", { name: "Remove" }).tap();
  await rowOf(ada, "<img").waitFor({ state: "detached" });
  await ada.getByRole("link", { name: "Directory" }).tap();
  await rowOf(ada, "Zoë").waitFor();
  await look(ada, "directory");

  while (!(await ada.evaluate(async () => (await navigator.serviceWorker.ready, !!(await caches.match("./"))))));
  const kept = `import("./ringcohort/browser.js").then(async ({ keptPage }) => (await keptPage(localStorage.pass, "directory"))?.keys.length === 3 && !!(await keptPage(localStorage.pass, "list")))`;
  while (!(await ada.evaluate(kept)));
  await ada.evaluate(() => localStorage.setItem("neverStarts", "1"));
  await ada.reload();
  await rowOf(ada, "Zoë").waitFor();
  await look(ada, "directory before the client starts");
  await ada.evaluate(() => localStorage.removeItem("neverStarts"));
  await signal(ada, false);
  await ada.getByRole("link", { name: "List" }).tap();
  await rowOf(ada, "Milk").getByRole("checkbox").tap();
  await rowOf(ada, "Tea").getByRole("checkbox").tap();
  await add(ada, "Bread");
  await rowOf(bo, "Tea").getByRole("button", { name: "Remove" }).tap();
  await rowOf(bo, "Tea").waitFor({ state: "detached" });
  await ada.getByText("No signal · 3 changes wait").waitFor();
  await look(ada, "list with no signal");
  await pay(ada, "BICY rep", 3);
  await pay(ada, "zoË", 18);
  await rowOf(ada, "To Zoë").waitFor();
  await look(ada, "account with no signal");
  await bo.getByText("wait").waitFor({ state: "detached" });

  await signal(ada, true);
  await ada.getByText("too little money").waitFor();
  await ada.getByText("-3 hours", { exact: true }).waitFor();
  await ada.getByRole("button", { name: "Use mine" }).waitFor();
  await look(ada, "clashes");
  await ada.getByRole("button", { name: "Use mine" }).tap();
  await ada.getByRole("button", { name: "OK" }).tap();
  await rowOf(bo, "Tea").waitFor();
  assert.deepEqual(await bo.locator("#items li").evaluateAll((items) => items.map((item) => [item.querySelector("span")?.textContent, item.querySelector("input")?.checked])), [["Milk", true], ["Tea", true], ["Bread", false]]);
  await bo.getByRole("link", { name: "Account" }).tap();
  await rowOf(bo, "From Ada").getByText("the puncture").waitFor();
  assert.equal(await bo.locator("#balance").textContent(), "3 hours");
  await bo.getByText("From 0 to 3 hours").waitFor();
  await look(bo, "account");
  await pay(ada, "bicy", 2);
  await bo.getByText("From 0 to 5 hours").waitFor();
  await bo.getByRole("button", { name: "Last month" }).tap();
  await bo.getByText("From 0 to 0 hours").waitFor();

  await rowOf(owner, "Bo").getByRole("button", { name: "Remove" }).tap();
  await rowOf(owner, "Bo").waitFor({ state: "detached" });
  await bo.reload();
  await bo.getByText("Your pass has ended").waitFor();
  assert.deepEqual(uncaught, []);
});
