import type * as Library from "ringcohort";

/** The milliseconds of each request, by its kind. */
export type Timings = Record<string, number[]>;

function timer(took: Timings) {
  return async <T>(name: string, work: () => Promise<T>) => {
    const began = performance.now();
    const result = await work();
    (took[name] ??= []).push(performance.now() - began);
    return result;
  };
}

/** Times a new client from before its package is imported. It runs in Node and in a tab. */
export async function time(entry: string, device: string): Promise<Timings> {
  const [took, key]: [Timings, string] = [{}, String(Math.random())];
  const timed = timer(took);
  const db = await timed("first read", async () => {
    const db = await timed("start", async () => ((await import(entry)) as typeof Library).open(device, { remember: false, timeoutMs: 60_000 }));
    await db.items(key);
    return db;
  });
  for (const [bytes, times] of [[1000, 15], [64_000, 7], [1_000_000, 5]] as const) {
    const value = new TextDecoder().decode(new Uint8Array(bytes).map(() => 97 + Math.random() * 26));
    for (let i = 0; i < times; i++) {
      await timed(`put ${bytes}`, () => db.put(key, value));
      if ((await timed(`get ${bytes}`, () => db.get(key))).value !== value) throw new Error("read the wrong value");
    }
  }
  await db.close();
  for (let i = 0; i < 5; i++) {
    const another = await ((await import(entry)) as typeof Library).open(device, { remember: false, timeoutMs: 60_000 });
    await timed("first write", () => another.put(key, "small"));
    await another.close();
  }
  return took;
}

/** Fills a local copy, or reopens one. experiments/local does the same in Go. */
export async function timeLocal(entry: string, device: string, phase: string, group: string, dir: string): Promise<Timings> {
  const took: Timings = {};
  const [timed, tag] = [timer(took), `{${group}}`];
  if (phase !== "fill") {
    const kept = await timed("the kept page of 20, from the script's start", async () => ((await import(entry)) as typeof Library).keptPage(device, group, { dir }));
    if (kept?.keys.length !== 20) throw new Error("no page was kept");
  }
  const db = await timed(phase === "fill" ? "start the client, first visit" : "start the client", async () => ((await import(entry)) as typeof Library).open(device, { timeoutMs: 60_000, remember: false }));
  if (phase === "fill") {
    const copy = await db.local(group, { dir });
    await timed("fill", () => copy.sync());
    await timed("first search ever", () => copy.find({ where: [{ field: "name", contains: "q" }] }));
    await timed("keep a page of 20", async () => copy.keep(await copy.find({ limit: 20 })));
    await new Promise((rest) => setTimeout(rest, 1500));
    return db.close().then(() => took);
  }
  const [copy, { keys }] = await timed("open, and a page of 20", () => db.local(group, { dir }).then(async (copy) => [copy, await copy.find({ limit: 20 })] as const));
  if (keys.length !== 20) throw new Error("the copy is not full");
  const nobody = (text: string) => copy.find({ limit: 20, where: [{ field: "name", contains: `q${text}` }] });
  await new Promise((types) => setTimeout(types, 1000));
  await timed("first search, with no hit, 1 s after opening", () => nobody(""));
  await timed("first search of a new field", () => copy.find({ where: [{ field: "skills", equals: "q" }] }));
  for (const { key = "" } of keys.slice(0, 7)) {
    await timed("search, with no hit", () => nobody(key));
    await timed("search, with many", () => copy.find({ limit: 20, where: [{ field: "name", contains: "an" }] }));
    await timed("page of 1,000", () => copy.find({ after: key, limit: 1000 }));
    await timed("get", () => copy.get(key));
    await timed("status", () => copy.status());
    await timed("sync, with no news", () => copy.sync());
    await timed("put", () => copy.put(`${tag}~one`, key));
    await timed("sync, after it", () => copy.sync());
  }
  await timed("put 1 MB", () => copy.put(`${tag}~one`, "x".repeat(1_000_000)));
  await copy.delete(`${tag}~one`);
  await copy.sync();
  await timed("1,000 puts, and sync", async () => {
    for (let i = 0; i < 1000; i++) await timed("put, among them", () => copy.put(`${tag}~${i}`, "x".repeat(100)));
    await copy.sync();
  });
  if ((await copy.status()).clashes.length > 0) throw new Error("a write clashed");
  await db.deleteGroup(group, { prefix: `${tag}~` });
  return db.close().then(() => took);
}
