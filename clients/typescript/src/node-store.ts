// Node has no lock that a dead process frees. So each record is a file that begins with the name of the one before, and the name of
// the only file in "head" says which is last. An append renames that, which fails if another has done so first. No name comes twice.
import { randomUUID } from "node:crypto";
import fs from "node:fs/promises";
import path from "node:path";
import type { OpenStore, Stored } from "./store.js";

/** Turns some kinds of failure into undefined. */
const unless = (...codes: string[]) => (error: unknown) => {
  if (!codes.includes((error as NodeJS.ErrnoException).code ?? "")) throw error;
  return undefined;
};

const numberOf = (name = "0") => parseInt(name);

async function syncFolder(folder: string) {
  if (process.platform === "win32") return;
  const handle = await fs.open(folder);
  await handle.sync().finally(() => handle.close());
}

async function writeRecord(folder: string, name: string, before: string, data: Uint8Array) {
  const handle = await fs.open(path.join(folder, name), "wx", 0o600);
  await handle.writeFile(Buffer.concat([Buffer.from(`${before}\n`), data])).then(() => handle.sync()).finally(() => handle.close());
  await syncFolder(folder);
}

export const inFiles: OpenStore = (dir, title) => {
  if (dir === "") return Promise.reject(new Error("under Node, give `dir`: a folder that no cleaner of caches empties"));
  const folder = path.resolve(dir, title);
  const inside = (...names: string[]) => path.join(folder, ...names);
  const head = async () => (await fs.readdir(inside("head")).catch(unless("ENOENT")))?.find(numberOf);

  async function read(after: number): Promise<Stored[]> {
    const [records, last] = [[] as Stored[], await head()];
    for (let name = last ?? ""; numberOf(name) > after; ) {
      const file = await fs.readFile(inside(name)).catch(unless("ENOENT"));
      if (!file && last !== (await head())) return read(after); // a later record has replaced it
      if (!file || (records[0]?.[0] ?? Infinity) <= numberOf(name)) throw new Error(`${inside(name)} is missing`);
      records.unshift([numberOf(name), file.subarray(file.indexOf("\n") + 1)]);
      name = file.toString("latin1", 0, file.indexOf("\n"));
    }
    return records;
  }

  /** The folder gets its name only once it is whole. */
  async function begin(name: string, data: Uint8Array): Promise<boolean> {
    const draft = `${folder}.${name}`;
    try {
      await fs.mkdir(path.join(draft, "head"), { recursive: true, mode: 0o700 });
      await writeRecord(draft, name, "", data);
      await writeRecord(path.join(draft, "head"), name, "", new Uint8Array());
      await fs.rename(draft, folder);
      return await syncFolder(path.dirname(folder)).then(() => true);
    } catch (error) {
      await fs.rm(draft, { recursive: true, force: true });
      if (await head()) return false;
      throw error;
    }
  }

  async function append(last: number, number: number, data: Uint8Array, replaces: boolean): Promise<boolean> {
    const [name, before] = [`${number}-${randomUUID()}`, await head()];
    if (numberOf(before) !== last) return false;
    if (before === undefined) return begin(name, data);
    try {
      await writeRecord(folder, name, replaces ? "" : before, data);
      await fs.rename(inside("head", before), inside("head", name));
    } catch (error) {
      await fs.rm(inside(name), { force: true });
      unless("ENOENT")(error);
      return false;
    }
    await syncFolder(inside("head"));
    for (const old of replaces ? await fs.readdir(folder) : []) if (numberOf(old) < number) await fs.rm(inside(old), { force: true });
    return true;
  }

  async function erase() {
    const away = `${folder}.${randomUUID()}`;
    await fs.rename(folder, away).catch(unless("ENOENT"));
    await fs.rm(away, { recursive: true, force: true });
  }

  return Promise.resolve({ read, append, erase, close: () => undefined });
};
