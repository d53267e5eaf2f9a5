import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { brotliCompress, constants } from "node:zlib";
import { DeviceFileError, open, UnreachableError } from "ringcohort";
import { beginningAt, scratch, startRing } from "./harness.js";
import { patient } from "./uses.js";

// This takes half a minute, so it runs beside the other tests.
const compressed = readdirSync("dist")
  .filter((name) => /\.(js|wasm)$/.test(name))
  .map((name) => promisify(brotliCompress)(readFileSync(join("dist", name)), { params: { [constants.BROTLI_PARAM_LGWIN]: 24 } }));

test("the packed package installs elsewhere, has its types, and lets Node end", async (t) => {
  const [ring, dir] = [await startRing(t), scratch()];
  const run = (program: string, ...words: string[]) => execFileSync(program, words, { cwd: dir, encoding: "utf8", env: { ...process.env, XDG_CACHE_HOME: dir } }).trim();
  const { scripts, ...manifest } = JSON.parse(readFileSync("package.json", "utf8")) as { scripts: { prepare?: string } };
  assert.ok(scripts.prepare, "packing builds it first, which here would be under the other tests' feet");
  const source = scratch();
  writeFileSync(join(source, "package.json"), JSON.stringify(manifest));
  run("cp", "-r", resolve("dist"), source);
  writeFileSync(join(dir, "package.json"), `{"type": "module"}`);
  run("npm", "install", "--prefer-offline", "--no-audit", run("npm", "pack", "--silent", source));
  writeFileSync(
    join(dir, "app.ts"),
    `import { open } from "ringcohort";
    const db = await open(${JSON.stringify(ring.device)}, { timeoutMs: 60000 });
    await db.add("packed", 7);
    const balance: bigint | undefined = (await db.get("packed")).number;
    console.log(balance);
    await db.close();`,
  );
  run(resolve("node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "app.ts");
  assert.equal(run("node", "app.js"), "7n");
  assert.ok(readdirSync(join(dir, "ringcohort")).some((name) => name.endsWith(".seen")));
});

test("a wrong file, or a ring that is out of reach, gives an error that says so", async (t) => {
  const [ring, other] = await Promise.all([startRing(t, ["--peers", "1", "--cohort", "1"]), startRing(t, ["--peers", "1", "--cohort", "1"])]);
  const refused = (device: string, kind: typeof DeviceFileError, words: RegExp) =>
    assert.rejects(
      async () => {
        const db = await open(device, { remember: false });
        await db.put("key", "value").finally(() => db.close());
      },
      (error) => error instanceof kind && words.test(error.message),
    );
  await refused("{", DeviceFileError, /^invalid: not an app file/);
  await refused(ring.device.replace(/("blinding_secret": ")(.)/, (_, name: string, first) => name + (first === "a" ? "b" : "a")), DeviceFileError, /checksum/);
  other.kill(other.peers[0]?.id ?? "");
  await Promise.all([
    refused(beginningAt(other.device, ring.peers), DeviceFileError, /belongs to another ring/),
    refused(other.device, UnreachableError, /^unavailable: .*the ring is out of reach/),
  ]);

  const offline = await open(other.device, patient);
  const copy = await offline.local("shop", { dir: other.dir });
  await copy.close();
  await assert.rejects(copy.get("{shop}milk"), { name: "RingcohortError", message: "unavailable: the local copy is closed" });
  await offline.close();

  const path = join(ring.dir, "reader.json");
  ring.run("device", "--read-only", "--out", path, ...Array.from({ length: 1000 }, (_, i) => `--group=g${i}`));
  const reader = await open(readFileSync(path, "utf8"), patient);
  await assert.rejects(reader.get("{g7}key"), { code: "not_found" });
  await assert.rejects(reader.put("{g7}key", "value"), { code: "denied" });
  await reader.close();
});

test("the download is under 2.5 MB with Brotli", async (t) => {
  const bytes = Buffer.concat(await Promise.all(compressed)).length;
  t.diagnostic(`${bytes} bytes`);
  assert.ok(bytes < 2_500_000);
});
