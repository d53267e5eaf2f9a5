// Kills a gateway ten times under ioredis, which resends what was unanswered, and counts the writes that applied twice.
//
//     node crashes.mjs PROGRAM WORK
//
// PROGRAM is ringcohort, and WORK a folder where ioredis is installed.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const [program, work] = process.argv.slice(2);
const [Redis, dir, port] = [createRequire(resolve(work) + "/")("ioredis"), mkdtempSync(join(tmpdir(), "crashes-")), Number(process.env.BASE_PORT ?? 27500)];
async function start(...words) {
  const child = spawn(program, words, { stdio: ["ignore", "pipe", "inherit"] });
  await new Promise((ready) => child.stdout.on("data", (text) => /ready/.test(text) && ready()));
  return child;
}
const ring = await start("dev", "--dir", dir, "--peers", "4", "--cohort", "4", "--base-port", port);
const serve = () => start("gateway", "--app", join(dir, "app.json"), "--token", "t", "--listen", `:${port + 10}`, "--redis", `:${port + 11}`);
let [gateway, ended] = [await serve(), false];

const callers = Array.from({ length: 8 }, async (_, i) => {
  const redis = new Redis({ port: port + 11, password: "t" }).on("error", () => {});
  const told = [];
  while (!ended) await Promise.all([0, 1].slice(0, 1 + (i % 2)).map(async () => {
    const n = told.push(false) - 1;
    told[n] = await redis.rpush(`list${i}`, n).then(() => true, () => false);
  }));
  const stored = (await redis.lrange(`list${i}`, 0, -1)).map(Number);
  const distinct = new Set(stored);
  redis.disconnect();
  return { writes: told.length, twice: stored.length - distinct.size, errors: told.filter((ok) => !ok).length, lost: told.filter((ok, n) => ok && !distinct.has(n)).length };
});
for (let kills = 0; kills < 10; kills++) {
  await sleep(700 + 300 * Math.random());
  gateway.kill("SIGKILL");
  await once(gateway, "close");
  gateway = await serve();
}
await sleep(2000);
ended = true;
console.log((await Promise.all(callers)).reduce((sum, one) => Object.fromEntries(Object.entries(one).map(([name, n]) => [name, n + sum[name]]))));
for (const child of [gateway, ring]) await (child.kill("SIGINT"), once(child, "close"));
rmSync(dir, { recursive: true });
