// What an app does with the package. Each of these runs unchanged in Node and in a tab.
import type * as Library from "ringcohort";

export interface Given {
  device: string;
  /** A device's file that names only one peer, which does not coordinate. */
  narrow: string;
  /** The own file of an app with members. */
  owner: string;
  door: string;
  way: Library.Way;
  /** A folder to write in. */
  dir: string;
}

type Use = (library: typeof Library, given: Given, kill: (id: string) => unknown) => Promise<void>;

/** Tests share their machine. */
export const patient = { timeoutMs: 60_000, remember: false } as const;

function same(got: unknown, wanted: unknown) {
  const show = (value: unknown) => JSON.stringify(value, (_, inner: unknown) => (typeof inner === "bigint" ? `${String(inner)}n` : inner));
  if (show(got) !== show(wanted)) throw new Error(`got ${show(got)}, wanted ${show(wanted)}`.slice(0, 1000));
}

async function fails(call: Promise<unknown>, code: Library.Code, words = "") {
  const error = (await call.then(() => ({ message: "no failure" }), (error: unknown) => error)) as Library.RingcohortError;
  if (error.code !== code || error.name !== "RingcohortError" || !error.message.includes(words)) throw new Error(`got ${error.name} "${error.message}", wanted ${code} with "${words}"`);
}

export const everyCall: Use = async ({ open, bytesOf }, { device, way }) => {
  const db = await open(device, patient);
  const text = "Zoë 🎻 <b>&amp;</b>\u0000\ufeff";
  const { version = "" } = await db.put(text, text);
  same(await db.get(text), { key: text, found: true, kind: "value", version, value: text });
  same(db.way, way);
  await db.put(text, "second", { ifVersion: version });
  await fails(db.put(text, "third", { ifVersion: version }), "check_failed");
  await db.delete(text);
  await fails(db.get(text), "not_found");

  const large = new Uint8Array(1_000_000).map((_, i) => (i * i) >> 3);
  await Promise.all(["a", "b", "c"].map((key) => db.put(key, large)));
  same(bytesOf(await db.get("c")).join(), large.join());
  await fails(db.put("a", "x".repeat(1_100_000)), "too_large");

  await db.add("ada", 2n ** 62n + 1n);
  const pay: Library.Txn = { ops: [{ op: "add", key: "ada", amount: -30, min: 0 }, { op: "add", key: "bo", amount: 30n }] };
  const requestId = await db.newRequestId();
  await db.transact(pay, { requestId });
  await db.transact(pay, { requestId });
  same([(await db.get("ada")).number, (await db.get("bo")).number], [2n ** 62n - 29n, 30n]);
  await fails(db.add("bo", -31, { min: 0 }), "check_failed");

  for (const value of ["one", "two", "three"]) await db.append("{choir}list", value, { keep: 2 });
  const values = (got: Library.Result) => got.items?.map((item) => item.value);
  same([values(await db.items("{choir}list", { limit: 1 })), values(await db.tail("{choir}list", 1))], [["two"], ["three"]]);
  await db.insert("{choir}history", "paid");
  same((await db.list("choir")).keys.map((entry) => entry.kind).sort(), ["collection", "list"]);

  await db.put("session", "", { ttlMs: 3_600_000 });
  same((await db.expire("session", 7_200_000)).found, true);
  same(Math.round((Number((await db.get("session")).expiresAt) - Date.now()) / 3_600_000), 2);
  await db.persist("session");
  same((await db.get("session")).expiresAt, undefined);

  const { position, cohort } = await db.locate("ada");
  same((await db.arc(position)).voters.map((voter) => voter.id).sort(), cohort.sort());
  while (!(await db.ring()).complete) await db.get("ada");
  same((await db.ring()).peers, 7);
  await db.close();
  await fails(db.get("ada"), "unavailable", "closed");
};

export const mistakesChangeNothing: Use = async ({ open }, { device }) => {
  const db = await open(device, patient);
  for (const [options, words] of [
    [{ min: undefined }, "min is undefined"],
    [{ min: NaN }, "min must be a whole number"],
    [{ min: () => 0 }, "min is a function"],
    [{ mni: 0 }, "mni is not a known field"],
    [{ ifVersion: undefined }, "version is undefined"],
    [{ requestId: "" }, "request id is empty"],
    [{ requestId: null }, "requestId is null"],
    [{ timeoutMs: 0 }, "a timeout is"],
  ] as const) {
    await fails(db.add("untouched", -1, options as never), "invalid", words);
  }
  await fails(db.add("untouched", -1, Promise.resolve({ min: 0 }) as never), "invalid", "await it");
  await fails(db.add("untouched", -1, Object.create({ then: () => undefined }) as never), "invalid", "await it");
  for (const bare of [0, "min", null]) await fails(db.add("untouched", -1, bare as never), "invalid");
  await fails(db.add("untouched", 2 ** 53 + 2), "invalid", "bigint");
  await fails(db.put("untouched", "half a pair \ud83c"), "invalid");
  await fails(db.put("untouched", new ArrayBuffer(1) as never), "invalid", "must be a string");
  await fails(db.put("untouched", "x", { signal: AbortSignal.abort() }), "unavailable", "aborted");
  const resend = db.put("untouched", "x", { signal: AbortSignal.abort(), requestId: "rent" });
  await fails(resend, "outcome_unknown", "aborted");
  same(await resend.catch((error: unknown) => (error as Library.RingcohortError).requestId), "rent");
  class Floor {
    get min() {
      return Number("0");
    }
  }
  await fails(db.add("floored", -1, new Floor()), "check_failed");
  await fails(db.transact({ ops: [Object.assign(new Floor(), { op: "add", key: "floored", amount: -1 } as const)] }), "check_failed");
  await fails(open(device, { remember: true as never }), "invalid", "remember is");
  await fails(db.get("untouched"), "not_found");
  await db.close();
};

export const watches: Use = async ({ open }, { device }) => {
  const [db, other] = [await open(device, patient), await open(device, patient)];
  const stop = new AbortController();
  const seen = [];
  for await (const { value } of db.watch("rate", { signal: stop.signal })) {
    if (seen.push(value) < 3) await other.put("rate", String(seen.length));
    else setTimeout(() => stop.abort());
  }
  same(seen, [undefined, "1", "2"]);
  await fails(db.watch("").next(), "invalid");
  const ended = db.watch("rate");
  await ended.next();
  same(await Promise.all([ended.next(), ended.return()]), [{ done: true }, { done: true }]);
  const watch = db.watch("rate");
  await watch.next();
  await Promise.all([fails(watch.next(), "unavailable", "closed"), db.close(), other.close()]);
};

export const groups: Use = async ({ open }, { device }) => {
  const db = await open(device, patient);
  const keys = (entries: Library.Name[]) => entries.map((entry) => entry.key);
  await db.transact({ ops: ["a1", "b", "a2"].map((name) => ({ op: "put", key: `{g}${name}`, value: name })) });
  const page = await db.sorted("g", { prefix: "{g}a", reverse: true, limit: 1 });
  same([keys(page.keys), keys((await db.sorted("g", { after: page.next })).keys)], [["{g}a2"], ["{g}b"]]);
  const [group, app] = [await db.usage({ group: "g" }), await db.usage()];
  same([group.usedBytes > 0, app.usedBytes > group.usedBytes, app.missingArcs], [true, true, []]);

  const { cursor: since, keys: all } = await db.changes("g");
  same(all.length, 3);
  await fails(db.deleteGroup("g", { prefix: "" }), "invalid", "the prefix is empty");
  await fails(db.deleteGroup("g", { prefix: undefined } as never), "invalid", "prefix is undefined");
  await fails(db.deleteGroup("g", { after: "{g}a2" } as never), "invalid", "takes no after");
  await fails(db.list("g", { prefix: "{g}a" } as never), "invalid", "takes no prefix");
  await fails(db.deleteGroup("g", "{g}b" as never), "invalid");
  for (const notOptions of [Promise.resolve({ prefix: "{g}b" }), 1, null]) await fails(db.deleteGroup("g", notOptions as never), "invalid");
  const watch = db.watchGroup("g", { since });
  same((await watch.next()).value?.deleted, []);
  same(await db.deleteGroup("g", { prefix: "{g}b" }), { deletedCount: 1 });
  same((await watch.next()).value?.deleted, [{ key: "{g}b" }]);
  await db.close();
};

/** It comes last, since the ring can lose no more. No call is retried here: the client must bear both deaths by itself. */
export const aDoorAndACoordinatorDie: Use = async ({ open }, { narrow, door }, kill) => {
  const db = await open(narrow, patient);
  const payments = 30;
  const watched = (async () => {
    for await (const { number } of db.watch("payee")) if (number === BigInt(payments)) return;
  })();
  for (let i = 0; i < payments; i++) {
    const victim = { 10: door, 20: (await db.locate("payer")).coordinator }[i];
    const paid = db.transact({ ops: [{ op: "add", key: "payer", amount: -1 }, { op: "add", key: "payee", amount: 1 }] });
    if (victim) await kill(victim);
    await paid;
  }
  same((await db.get("payer")).number, -BigInt(payments));
  await watched;
  await db.close();
};

export const aRetryLoopLetsTimersRun: Use = async ({ open }, { device }) => {
  const db = await open(device, patient);
  const timer = { fired: false };
  setTimeout(() => (timer.fired = true));
  for (let tries = 0; tries < 1000 && !timer.fired; tries++) await fails(db.get("k", { signal: AbortSignal.abort() }), "unavailable");
  same(timer.fired, true);
  await db.close();
};

export const aLocalCopy: Use = async ({ open, keptPage }, { device, dir }) => {
  const [db, other] = [await open(device, patient), await open(device, patient)];
  const keys = (page: Library.LocalPage) => page.keys.map((entry) => entry.key);
  await db.put("{tools}saw", JSON.stringify({ name: "Bow saw", tags: ["wood", "garden"] }));
  const [tools, twin] = await Promise.all([db.local("tools", { dir }), other.local("tools", { dir })]);
  await Promise.all([tools, twin, tools, twin].map((copy) => copy.queue({ ops: [{ op: "add", key: "{tools}loans", amount: 1 }] })));
  await tools.put("{tools}axe", JSON.stringify({ name: "Axe", tags: ["wood"] }));
  same((await twin.get("{tools}axe")).found, true);
  await tools.put("{tools}large", new Uint8Array(700_000).fill(255)); // so that a snapshot replaces the log
  const id = await tools.put("{tools}saw", "stale", { ifVersion: "1" });
  const before = new Date();
  await twin.sync();
  same((await db.get("{tools}loans")).number, 4n);
  same(keys(await tools.find({ where: [{ field: "tags", equals: "wood" }] })), ["{tools}axe", "{tools}saw"]);
  const page = await tools.find({ reverse: true, limit: 1, where: [{ fields: ["name", "tags"], contains: "A" }] });
  same([keys(page), page.next, Number(page.asOf) >= Number(before)], [["{tools}saw"], "{tools}saw", true]);

  const [clash] = (await tools.status()).clashes;
  same([clash?.id, clash?.problem.code, clash?.txn.ops], [id, "check_failed", [{ op: "put", key: "{tools}saw", value: "stale" }]]);
  await twin.queue({ ops: clash?.txn.ops ?? [] });
  await twin.dismiss(id);
  for await (const { waiting, clashes } of tools.watch()) if (waiting + clashes.length === 0) break;
  same((await db.get("{tools}saw")).value, "stale");

  await fails(tools.put("saw", "no tag"), "invalid", "{tools}");
  await fails(tools.put("{tools}saw", "", { ifVersion: undefined as never }), "invalid");
  await fails(tools.put("{tools}saw", "", { requestId: "mine" } as never), "invalid");
  await fails(tools.find({ where: [{ field: "name", equal: "Axe" } as never] }), "invalid", "equal");
  await fails(tools.find({ where: [{ field: "name", equals: undefined as never }] }), "invalid");
  const watch = twin.watch();
  await watch.next();
  await tools.close();
  await fails(tools.get("{tools}axe"), "unavailable", "closed");
  const drain = async () => {
    while (!(await watch.next()).done);
  };
  await Promise.all([fails(drain(), "unavailable", "closed"), other.close()]);

  const again = await db.local("tools", { dir });
  same((await again.find()).keys.length, 4);
  same(await keptPage(device, "tools", { dir }), undefined);
  const first = await again.find({ prefix: "{tools}lo" });
  await Promise.all([again.keep(page), again.keep(page)]);
  await again.keep(first);
  const kept = await keptPage(device, "tools", { dir });
  same([kept, kept?.keys[0]?.number, kept?.asOf instanceof Date], [first, 4n, true]);
  same([await keptPage(device, "other", { dir }), await keptPage(`${device} `, "tools", { dir })], [undefined, undefined]);
  await fails(again.keep(again.find() as never), "invalid");
  await again.put("{tools}axe", "", { ifVersion: "1" });
  await again.close();
  await db.eraseLocal("tools", { dir });
  const { waiting, clashes } = await (await db.local("tools", { dir })).status();
  same([waiting, clashes, await keptPage(device, "tools", { dir })], [0, [], undefined]);
  await db.close();
};

export const members: Use = async ({ open, join }, given) => {
  const owner = await open(given.owner, patient);
  const [{ invitation, address }, bo] = await Promise.all([owner.invite("ada"), owner.invite("bo", { expiresMs: 60_000 })]);
  await owner.grant("ada", "board", "post");
  await Promise.all([owner.openAccount("ada", "hours", { creditLimit: 5n }), owner.openAccount("bo", "hours")]);
  const ada = await open(await join(invitation.replace(/.*#/, "https://club.example/#"), { timeoutMs: 60_000 }), patient);
  await fails(join(invitation, { timeoutMs: 60_000 }), "not_found");
  same(await ada.address(), address);
  await ada.put("{board}k", "v");
  same((await owner.get("{board}k")).author, address);
  await ada.pay(bo.address, 3, "hours", { note: "lawn" });
  await fails(ada.pay(bo.address, 3, "hours"), "check_failed");
  same(await ada.balance("hours"), { address, balance: -3n, creditLimit: 5n });
  const [paid] = (await owner.history("hours", { member: "bo" })).entries;
  same([paid?.amount, paid?.note, paid?.time instanceof Date], [3n, "lawn", true]);
  const watch = owner.watchAccount("hours", { member: "bo", cursor: paid?.id });
  same((await watch.next()).value?.entries, []);
  const { receipt = "" } = await ada.pay(bo.address, 1, "hours", { receipt: true });
  const [next] = (await watch.next()).value?.entries ?? [];
  await watch.return();
  same([next?.amount, receipt.includes("receipt_format")], [1n, true]);
  const from = next?.time ?? new Date(NaN);
  const { opening, closing, entries } = await ada.statement("hours", { from });
  same([opening, closing, entries.map(({ transaction }) => transaction)], [-3n, -4n, [next?.transaction]]);
  const { accounts, sum } = await owner.report("hours", { at: from });
  same([accounts.map(({ balance }) => balance), sum], [[-3n, 3n], 0n]);
  await fails(ada.statement("hours", { from: new Date(NaN) }), "invalid");
  await fails(ada.report("hours"), "denied");
  await owner.put("{board}k", "rewritten", { author: (await owner.get("{board}k")).author });
  await ada.put("{board}k", "hers again");
  await owner.trimHistory("bo", "hours", paid?.id ?? "");
  await fails(owner.closeAccount("bo", "hours"), "check_failed");
  await fails(owner.removeMember("ada", { group: undefined as unknown as string }), "invalid");
  await Promise.all([owner.removeMember("ada"), owner.resetMember("bo")]);
  await fails(ada.get("{board}k"), "denied");
  same((await owner.members()).map((member) => member.removed), [true, undefined]);
  await fails(owner.invite("ada"), "invalid");
  same((await owner.invite("ada", { returning: true })).address, address);
  await Promise.all([ada.close(), owner.close()]);
};

export const officersAndTills: Use = async ({ open, join }, given) => {
  const owner = await open(given.owner, patient);
  const enter = async ({ invitation }: Library.Invitation) => open(await join(invitation, { timeoutMs: 60_000 }), patient);
  const [invited, till] = [await owner.invite("olga"), await owner.openTill("eggs", "pence", 2)];
  await owner.grant("olga", "ringcohort:officers", "write");
  await owner.add(`{${till}}stock`, 12);
  await owner.reserve("buyer", 1, { grants: [{ group: till, right: "buy" }], accounts: [{ currency: "pence", creditLimit: 100 }] });
  const officer = await enter(invited);
  const phone = await enter(await officer.admit("buyer", "Cy"));
  const tablet = await open(await phone.spare(), patient);
  await tablet.takeOver();
  await fails(phone.balance("pence"), "denied");
  await fails(officer.pay(till, 1, "pence", { from: await tablet.address() }), "denied");

  const buy = (take: Library.Op, amount: number) => tablet.transact({ ops: [take, { op: "pay", to: till, amount, currency: "pence" }], receipt: true });
  const eggs = (count: number) => ({ op: "add", key: `{${till}}stock`, amount: -count, min: 0 }) as const;
  same((await buy(eggs(7), 14)).receipt?.includes("receipt_format"), true);
  await fails(buy(eggs(6), 12), "check_failed");
  await fails(buy(eggs(5), 9), "check_failed");
  await buy({ op: "put", key: `{${till}}monday`, value: "Cy" }, 2);
  const [hers, its] = [await tablet.statement("pence"), await owner.statement("pence", { member: "eggs" })];
  same([hers.closing, its.closing, (await tablet.get(`{${till}}stock`)).number], [-16n, 16n, 5n]);
  same(hers.entries.map(({ transaction, time }) => [transaction, time]), its.entries.map(({ transaction, time }) => [transaction, time]));

  await officer.suspend(await tablet.address());
  await fails(buy(eggs(1), 2), "denied");
  await Promise.all([owner, officer, phone, tablet].map((db) => db.close()));
};
