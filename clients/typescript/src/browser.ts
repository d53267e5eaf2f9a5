import { inIndexedDB } from "./browser-store.js";
import { Client, type OpenOptions } from "./client.js";
import { failure } from "./errors.js";
import { storedFiles } from "./files.js";
import { fieldsOf } from "./json.js";
import { Kept } from "./kept.js";
import type { Platform } from "./runtime.js";
import type { CallOptions, LocalOptions, LocalPage } from "./types.js";

export * from "./index.js";

export interface BrowserOptions extends OpenOptions {
  /** Where ringcohort.wasm is served, if that is not beside this script. */
  wasm?: string | URL;
}

let compiled: WebAssembly.Module | undefined;

/** Makes a client from the text of a device's file. It calls peers only as requests need them. */
export async function open(deviceFile: string, options: BrowserOptions = {}): Promise<Client> {
  return Client.on(await platform(options.wasm, options.remember !== false), deviceFile, options);
}

/** Uses an invitation up, and gives the text of the member's file, for `open`. It cannot be had again, so store it at once. */
export async function join(invitation: string, given: CallOptions & Pick<BrowserOptions, "wasm"> = {}): Promise<string> {
  const { wasm, ...options } = fieldsOf(given);
  return Client.join(await platform(wasm, true), invitation, options);
}

/** Gives the page that a group's local copy was last told to `keep`. It does not wait for a client to start, so show it until one has. */
export function keptPage(deviceFile: string, group: string, options: LocalOptions = {}): Promise<LocalPage | undefined> {
  return new Kept(inIndexedDB, deviceFile, group, options).read();
}

async function platform(wasm: string | URL | undefined, remembers: boolean): Promise<Platform> {
  const [module, fs] = await Promise.all([
    compiled ? Promise.resolve(compiled) : download(wasm ?? new URL("./ringcohort.wasm", import.meta.url)),
    !remembers ? Promise.resolve(undefined) : storedFiles().catch(() => undefined), // a browser may forbid storage
  ]);
  compiled = module;
  return { module, socketClass: WebSocket, system: { fs }, env: { XDG_CACHE_HOME: fs ? "/" : "" }, store: inIndexedDB };
}

async function download(url: string | URL): Promise<WebAssembly.Module> {
  try {
    const response = await fetch(url);
    if (!response.ok) throw new Error(`status ${response.status}`);
    return await WebAssembly.compileStreaming(
      response.headers.get("Content-Type") === "application/wasm" ? response : new Response(response.body, { headers: { "Content-Type": "application/wasm" } }),
    );
  } catch (error) {
    throw failure("unavailable", `cannot load ${String(url)}: ${String(error)}`);
  }
}
