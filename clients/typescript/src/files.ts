// As much of Node's `fs` as the Go client needs for what it remembers, kept in IndexedDB.
// All is read at the start. A change is written behind, and may be lost until its folder is synced.
import { inTime, openDatabase, outcome } from "./database.js";

/** A file's bytes, or null for a folder. */
type Entry = Uint8Array | null;
type Callback = (error: { code: string } | null, value?: unknown) => void;

const constants = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: 1024, O_DIRECTORY: 65536 };
const [folderMode, fileMode] = [0o40700, 0o100600];
const storeName = "files";

class FileError extends Error {
  constructor(readonly code: string) {
    super(code);
  }
}

function refuse(code: string): never {
  throw new FileError(code);
}

export async function storedFiles(): Promise<object> {
  const db = await openDatabase("ringcohort", storeName);
  const stored = db.transaction(storeName).objectStore(storeName);
  const entries = new Map([["/", null], ...(await outcome(stored.getAll() as IDBRequest<[string, Entry][]>))]);
  const changed = new Set<string>();
  let saving = Promise.resolve();
  const commit = (resolve: (_: undefined) => void, fail: (why: unknown) => void) => {
    const paths = [...changed];
    changed.clear();
    const transaction = db.transaction(storeName, "readwrite", { durability: "strict" });
    for (const path of paths) {
      if (entries.has(path)) transaction.objectStore(storeName).put([path, entries.get(path)], path);
      else transaction.objectStore(storeName).delete(path);
    }
    transaction.oncomplete = () => resolve(undefined);
    transaction.onabort = fail;
    transaction.commit();
  };
  const save = (path: string) => {
    if (changed.size === 0) (saving = Promise.resolve().then(() => inTime<undefined>(commit))).catch(() => undefined); // a sync reports it
    changed.add(path);
  };
  const calls = Object.entries(fileCalls(entries, save, () => saving)).map(([name, call]) => [name, withCallback(call as (...given: unknown[]) => unknown)] as const);
  return { ...Object.fromEntries(calls), constants, writeSync: (_: number, bytes: Uint8Array) => console.error(new TextDecoder().decode(bytes)) };
}

function withCallback(call: (...given: unknown[]) => unknown) {
  return (...given: unknown[]) => {
    const callback = given.at(-1) as Callback;
    const fail = (error: unknown) => callback(error instanceof FileError ? error : new FileError("EIO"));
    let result: unknown;
    try {
      result = call(...given);
    } catch (error) {
      fail(error);
      return;
    }
    if (result instanceof Promise) result.then(() => callback(null), fail);
    else callback(null, result);
  };
}

function fileCalls(entries: Map<string, Entry>, save: (path: string) => void, saved: () => Promise<void>) {
  const opened = new Map<number, { path: string; at: number; changed: boolean }>();
  let lastFile = 2;
  const entry = (path: string) => (entries.has(path) ? (entries.get(path) as Entry) : refuse("ENOENT"));
  const bytes = (path: string) => entry(path) ?? refuse("EISDIR");
  const file = (fd: number) => opened.get(fd) ?? refuse("EBADF");
  const stat = (path: string) => {
    const unused = { dev: 0, ino: 0, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0, blocks: 0, atimeMs: 0, mtimeMs: 0, ctimeMs: 0 };
    const found = entry(path);
    return { ...unused, mode: found ? fileMode : folderMode, size: found?.length ?? 0, isDirectory: () => !found };
  };
  const set = (path: string, to: Entry) => {
    entries.set(path, to);
    save(path);
  };
  const unlink = (path: string) => {
    bytes(path);
    entries.delete(path);
    save(path);
  };
  return {
    stat,
    unlink,
    lstat: stat,
    fstat: (fd: number) => stat(file(fd).path),
    fsync: (fd: number) => (entry(file(fd).path) ? undefined : saved()),
    fchmod: file,
    readlink: () => refuse("EINVAL"),
    rmdir: () => refuse("ENOTDIR"),
    mkdir: (path: string) => (entries.has(path) ? refuse("EEXIST") : set(path, null)),
    readdir: (path: string) => [...entries.keys()].filter((inner) => inner.slice(0, inner.lastIndexOf("/")) === path).map((inner) => inner.slice(path.length + 1)),
    rename(from: string, to: string) {
      set(to, bytes(from));
      unlink(from);
    },
    open(path: string, flags: number) {
      const changed = (flags & constants.O_CREAT) !== 0;
      if (changed) entries.set(path, entries.has(path) ? refuse("EEXIST") : new Uint8Array()); // the client never writes over a file
      entry(path);
      opened.set(++lastFile, { path, at: 0, changed });
      return lastFile;
    },
    read(fd: number, into: Uint8Array, offset: number, length: number) {
      const open = file(fd);
      const part = bytes(open.path).subarray(open.at, open.at + length);
      into.set(part, offset);
      open.at += part.length;
      return part.length;
    },
    write(fd: number, from: Uint8Array, offset: number, length: number) {
      const { path } = file(fd);
      entries.set(path, Uint8Array.from([...bytes(path), ...from.subarray(offset, offset + length)]));
      return length;
    },
    close(fd: number) {
      const { path, changed } = file(fd);
      opened.delete(fd);
      if (changed) save(path);
    },
  };
}
