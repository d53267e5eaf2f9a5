// The manual's code, as it stands there. A comment after a `console.log` is what that must print.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { test } from "node:test";
import { startBrowser, startRing } from "./harness.js";

test("the manual's code has the right types, and prints what it says", async (t) => {
  const [ring, browser] = await Promise.all([startRing(t, ["--peers", "4", "--cohort", "4"]), startBrowser(t)]);
  const says = (page: string, prelude = "") => {
    const code = /```ts\n(.*?)```/s.exec(readFileSync(`../../docs/apps/${page}.md`, "utf8"))?.[1] ?? assert.fail(page);
    writeFileSync(`build/manual-${page}.ts`, prelude + code);
    return [...code.matchAll(/console\.log\(.*\/\/ (.*)/g)].map(([, line]) => line);
  };
  const expected = [says("browser", "declare const deviceFile: File;\n"), says("members")];
  execFileSync("node_modules/.bin/tsc", ["--strict", "--skipLibCheck", "--module", "nodenext", "build/manual-browser.ts", "build/manual-members.ts"], { stdio: "inherit" });

  const [page, inTab] = [await browser.tab(), [] as string[]];
  page.on("console", (line) => line.type() === "log" && inTab.push(line.text()));
  writeFileSync("build/manual-browser.js", readFileSync("build/manual-browser.js", "utf8").replace(`"ringcohort"`, `"/dist/browser.js"`));
  await page.evaluate(`globalThis.deviceFile = new File([${JSON.stringify(ring.device)}], "device.json"); import("/build/manual-browser.js")`);

  ring.newOwner();
  const inNode = execFileSync("node", [resolve("build/manual-members.js")], { cwd: ring.dir, env: { PATH: process.env.PATH, XDG_CACHE_HOME: ring.dir }, encoding: "utf8" });
  assert.deepEqual([inTab, inNode.trim().split("\n")], expected);
});
