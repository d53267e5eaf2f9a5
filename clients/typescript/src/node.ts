import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { Client, type OpenOptions } from "./client.js";
import { Kept } from "./kept.js";
import { NodeSocket } from "./node-socket.js";
import { inFiles } from "./node-store.js";
import type { Platform } from "./runtime.js";
import type { CallOptions, LocalOptions, LocalPage } from "./types.js";

export * from "./index.js";

let module: WebAssembly.Module | undefined;

/** Makes a client from the text of a device's file. It calls peers only as requests need them. */
export async function open(deviceFile: string, options: OpenOptions = {}): Promise<Client> {
  return Client.on(await platform(), deviceFile, options);
}

/** Uses an invitation up, and gives the text of the member's file, for `open`. It cannot be had again, so store it at once. */
export async function join(invitation: string, options: CallOptions = {}): Promise<string> {
  return Client.join(await platform(), invitation, options);
}

/** Gives the page that a group's local copy was last told to `keep`. It does not wait for a client to start, so show it until one has. */
export function keptPage(deviceFile: string, group: string, options: LocalOptions = {}): Promise<LocalPage | undefined> {
  return new Kept(inFiles, deviceFile, group, options).read();
}

async function platform(): Promise<Platform> {
  module ??= await WebAssembly.compile(await fs.promises.readFile(new URL("ringcohort.wasm", import.meta.url)));
  const env = { HOME: os.homedir(), XDG_CACHE_HOME: process.env.XDG_CACHE_HOME ?? "" };
  return { module, socketClass: NodeSocket as unknown as typeof WebSocket, system: { fs, path, process }, env, store: inFiles };
}
