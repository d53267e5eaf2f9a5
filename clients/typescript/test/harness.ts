// Real rings, a real Chromium, and a server for the package's files. All are on loopback.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { chromium, type BrowserContext, type Page } from "playwright-core";
import type * as Library from "ringcohort";

declare global {
  /** In a tab, the package. */
  const ringcohort: typeof Library;
}

/** Where to leave what must be undone, as a test's context is. */
export interface Scope {
  after(undo: () => unknown): void;
}

export interface Ring {
  dir: string;
  /** What `ringcohort dev` printed. */
  greeting: string;
  devicePath: string;
  device: string;
  peers: { id: string; addr: string; pid: number }[];
  run(...words: string[]): string;
  /** Admits an app with members, and gives the text of its own file. */
  newOwner(): string;
  kill(id: string, signal?: NodeJS.Signals): void;
}

const built = resolve("build/ringcohort");

export function scratch(): string {
  const dir = mkdtempSync(join(tmpdir(), "ringcohort-"));
  process.setMaxListeners(0).on("exit", () => rmSync(dir, { recursive: true, force: true }));
  return dir;
}

/** By default it has seven voters, and so bears the loss of two. */
export async function startRing(scope: Scope, shape = ["--peers", "7", "--cohort", "7"], program = built): Promise<Ring> {
  const dir = scratch();
  const port = 10_000 + 100 * Math.floor(Math.random() * 200);
  const dev = spawn(program, ["dev", "--dir", dir, "--base-port", String(port), ...shape], { cwd: dir });
  const ended = once(dev, "close");
  scope.after(() => (dev.kill("SIGINT"), ended));
  let greeting = "";
  const ready = new Promise((resolve) => {
    for (const out of [dev.stdout, dev.stderr]) {
      out.on("data", (text: Buffer) => {
        if ((greeting += text.toString()).includes("Ctrl-C")) resolve(true);
      });
    }
  });
  if ((await Promise.race([ready, ended])) !== true) {
    if (greeting.includes("address already in use")) return startRing(scope, shape, program);
    throw new Error(greeting);
  }
  const run = (...words: string[]) => execFileSync(program, [...words, "--app", join(dir, "app.json")], { encoding: "utf8", stdio: "pipe" });
  const devicePath = join(dir, "device.json");
  run("device", "--out", devicePath);
  const { peers } = JSON.parse(readFileSync(join(dir, "ring.json"), "utf8")) as Ring;
  const kill = (id: string, signal = "SIGKILL") => void process.kill(peers.find((peer) => peer.id === id)?.pid ?? NaN, signal);
  const newOwner = () => {
    execFileSync(program, ["invite", "app", "club", "--members", "--steward", join(dir, "steward"), "--out", join(dir, "club.json")]);
    return readFileSync(join(dir, "club.json"), "utf8");
  };
  return { dir, greeting, newOwner, devicePath, device: readFileSync(devicePath, "utf8"), peers, run, kill };
}

/** The device's file, with other peers to begin from. */
export function beginningAt(device: string, peers: Ring["peers"]): string {
  return device.replace(/"peers": \[[^\]]*\]\s*}\s*$/, `"peers": ${JSON.stringify(peers.map((peer) => ({ ID: peer.id, Addr: peer.addr })))}}`);
}

/** A script that has a tab refuse one way, as an HTTPS page does plain WebSocket. */
export const forbid = (way: string) => `${way} = class { constructor() { throw new DOMException("", "SecurityError") } }`;

export interface Browser {
  context: BrowserContext;
  origin: string;
  /** Opens a tab that has imported the package, after running a script in it. */
  tab(first?: string): Promise<Page>;
}

/** Serves the built files, and an empty page at any other path. It gives their origin. */
export async function serveFiles(scope: Scope): Promise<string> {
  const server = createServer(({ url = "" }, response) => {
    const type = /^\/(?:dist|build)\/[\w-]+\.(js|wasm|html)$/.exec(url)?.[1];
    response.setHeader("Content-Type", { js: "text/javascript", wasm: "application/wasm" }[type ?? ""] ?? "text/html");
    (type ? readFile(`.${url}`) : Promise.resolve("")).then((body) => response.end(body), () => response.writeHead(404).end());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  scope.after(() => server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export const chromiumPath = () => process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();

export async function startBrowser(scope: Scope): Promise<Browser> {
  const origin = await serveFiles(scope);
  const browser = await chromium.launch({ executablePath: chromiumPath() });
  scope.after(() => browser.close());
  const context = await browser.newContext();
  context.setDefaultTimeout(120_000);
  const tab = async (first = "") => {
    const page = await context.newPage();
    await page.goto(origin);
    await page.evaluate(`${first}; import("/dist/browser.js").then((library) => void (globalThis.ringcohort = library))`);
    return page;
  };
  return { context, origin, tab };
}
