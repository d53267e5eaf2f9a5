// Times each call on a local copy through each interface: MEASURE=measure-local experiments/browser/run.sh [RUNS]
// SIZES has the groups' numbers of keys. It prints the median and the longest, in ms.
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { chromium } from "playwright-core";
import { chromiumPath, scratch, serveFiles, startRing } from "./harness.js";
import type { Timings } from "./timing.js";

const undo: (() => unknown)[] = [];
const scope = { after: (step: () => unknown) => undo.unshift(step) };
const [ring, origin] = [await startRing(scope, ["--peers", "4", "--cohort", "4", ...process.argv.slice(3)]), await serveFiles(scope)];
execFileSync("go", ["build", "-o", "build/local", "../../experiments/local"]);

const pick = <T>(all: T[]) => all[Math.floor(all.length * Math.random() ** 2)] as T;
const word = () => Array.from({ length: 2 + 3 * Math.random() }, () => pick("an el ri so ta mu ko li ne or da vé zü ch wy".split(" "))).join("");
const proper = () => word().replace(/^./, (first) => first.toUpperCase());
const skills = Array.from({ length: 200 }, word);
const sizes = (process.env.SIZES ?? "500 50000").split(" ").map(Number);
for (const size of sizes) {
  const rows = Array.from({ length: size }, (_, i) => {
    const value = { about: Array.from({ length: 60 * Math.random() ** 3 }, word).join(" "), name: `${proper()} ${proper()}`, skills: [pick(skills), pick(skills)], home: { town: proper() } };
    return JSON.stringify({ key: `{g${size}}${value.name} ${i}`, value: JSON.stringify(value) });
  });
  writeFileSync(`${ring.dir}/rows.jsonl`, rows.join("\n"));
  ring.run("import", `${ring.dir}/rows.jsonl`);
}

const phases = ["fill", "reopen"];
const script = (timing: string, entry: string, ...given: string[]) => `import("${timing}").then(({ timeLocal }) => timeLocal("${entry}", ...${JSON.stringify([ring.device, ...given])}))`;
const printed = (program: string, ...words: string[]) => JSON.parse(execFileSync(program, words, { encoding: "utf8" })) as Timings;

/** Each phase has a new browser, on one profile. */
async function inChromium(phase: string, group: string, dir: string): Promise<Timings> {
  const browser = await chromium.launchPersistentContext(dir, { executablePath: chromiumPath() });
  const page = await browser.newPage();
  await page.goto(origin);
  await page.waitForTimeout(2000);
  return page.evaluate<Timings>(script("/build/timing.js", "/dist/browser.js", phase, group, "")).finally(() => browser.close());
}

const clients: Record<string, (phase: string, group: string, dir: string) => Timings | Promise<Timings>> = {
  Go: (...given) => printed("build/local", "go", ring.devicePath, ...given),
  mobile: (...given) => printed("build/local", "mobile", ring.devicePath, ...given),
  Node: (...given) => printed("node", "--eval", `${script("./build/timing.js", "ringcohort", ...given)}.then((took) => console.log(JSON.stringify(took)))`),
  Chromium: inChromium,
};

process.setgid?.(1);
const summary = (took: number[]) => [took.length >> 1, -1].map((place) => took.sort((a, b) => a - b).at(place)?.toFixed(1)).join(" / ");
for (const size of sizes) {
  const all: Record<string, Timings> = {};
  for (let run = 0; run < Number(process.argv[2]); run++) {
    for (const [client, time] of Object.entries(clients).filter(([client]) => process.env.CLIENTS?.includes(client) ?? true)) {
      const dir = scratch();
      for (const phase of phases) for (const [call, took] of Object.entries(await time(phase, `g${size}`, dir))) ((all[call] ??= {})[client] ??= []).push(...took);
    }
  }
  console.log(`${size} keys`);
  console.table(Object.entries(all).map(([call, row]) => ({ call, ...Object.fromEntries(Object.entries(row).map(([client, took]) => [client, summary(took)])) })));
}
for (const step of undo) await step();
