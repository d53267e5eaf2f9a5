import type { Way } from "./doors.js";
import { DeviceFileError, failure, RingcohortError, unsent } from "./errors.js";
import { fieldsOf } from "./json.js";
import { Kept } from "./kept.js";
import { Local, txnOf } from "./local.js";
import { Runtime, type Platform } from "./runtime.js";
import type * as T from "./types.js";

export interface OpenOptions {
  /** For calls that give none. The default is 5 s. */
  timeoutMs?: number;
  /**
   * Live peers and cohorts, which are no secret, are kept between runs: in IndexedDB, or under Node in the user's cache
   * directory. Name another file, or `false` to keep nothing.
   */
  remember?: string | false;
}

/** The options that are a call's own, or the others. */
function part(options: object, ofCall: boolean): object {
  return Object.fromEntries(Object.entries(fieldsOf(options)).filter(([name]) => ["requestId", "timeoutMs", "signal"].includes(name) === ofCall));
}

/** A connection to a ring. Every answer is checked here against its cohort's signatures. An app should keep one. */
export class Client {
  readonly #runtime: Runtime;
  readonly #timeoutMs: number | undefined;
  readonly #kept: (group: string, options: T.LocalOptions) => Kept;
  readonly #underWay = new Set<Promise<unknown>>();
  #closing: Promise<void> | undefined;

  private constructor(runtime: Runtime, timeoutMs: number | undefined, { store }: Platform, deviceFile = "") {
    this.#runtime = runtime;
    this.#kept = (group, options) => new Kept(store, deviceFile, group, options);
    this.#timeoutMs = timeoutMs;
  }

  /** Use `open`, which knows the platform. */
  static async on(platform: Platform, deviceFile: string, { timeoutMs, remember }: OpenOptions): Promise<Client> {
    if (typeof deviceFile !== "string") throw new DeviceFileError({ code: "invalid", detail: "invalid: give the text of a device's file" });
    if (remember !== undefined && remember !== false && typeof remember !== "string") throw failure("invalid", "remember is a file's name, or false");
    return new Client(await Runtime.start(platform, deviceFile, remember === false ? "" : remember), timeoutMs, platform, deviceFile);
  }

  /** Use `join`, which knows the platform. */
  static async join(platform: Platform, invitation: string, options: T.CallOptions): Promise<string> {
    const guest = new Client(await Runtime.start(platform, undefined, ""), undefined, platform);
    return guest.#call<string>("join", { ...fieldsOf(options), invitation }).finally(() => guest.#runtime.end(failure("unavailable", "the client is closed")));
  }

  /** How a door was last reached. */
  get way(): Way | undefined {
    return this.#runtime.doors.way;
  }

  /** Runs a transaction. */
  transact(txn: T.Txn, options: T.TxnOptions = {}): Promise<T.Reply> {
    return this.#call("transact", { ...fieldsOf(options), txn });
  }

  /** Reads all that a key holds, or fails as `not_found`. */
  get(key: string, options: T.CallOptions = {}): Promise<T.State> {
    return this.#call("get", { ...fieldsOf(options), key });
  }

  /** Reads a page of a list or collection. An absent one has `found: false`. */
  items(key: string, options: T.ItemRange & T.CallOptions = {}): Promise<T.Result> {
    return this.#one({ op: "get", key }, options);
  }

  /** Reads the newest 1 to 1,000 items, oldest first. */
  tail(key: string, last: number, options: Pick<T.ItemRange, "before"> & T.CallOptions = {}): Promise<T.Result> {
    return this.items(key, { ...fieldsOf(options), last });
  }

  put(key: string, value: T.Value, options: T.WriteOptions & T.Expiry & T.Authored & { keepTtl?: boolean } = {}): Promise<T.Written> {
    return this.#one({ op: "put", key, value }, options);
  }

  /** Removes a key of any kind. It need not exist. */
  delete(key: string, options: T.WriteOptions = {}): Promise<T.Written> {
    return this.#one({ op: "delete", key }, options);
  }

  /** Changes a counter, which begins at 0. */
  add(key: string, amount: T.Amount, options: T.WriteOptions & T.Bounds & T.Expiry = {}): Promise<T.Written> {
    return this.#one({ op: "add", key, amount }, options);
  }

  /** Adds an item to the end of a list, and drops all but the newest `keep`. */
  append(key: string, value: T.Value, options: T.WriteOptions & T.Expiry & { keep?: number } = {}): Promise<T.Written> {
    return this.#one({ op: "append", key, value }, options);
  }

  /** Adds an entry to a collection. Unlike appends, inserts never wait for each other. */
  insert(key: string, value: T.Value, options: T.WriteOptions & T.Expiry = {}): Promise<T.Written> {
    return this.#one({ op: "insert", key, value }, options);
  }

  expire(key: string, ttlMs: number, options: T.WriteOptions = {}): Promise<T.Written> {
    return this.#one({ op: "expire", key, ttlMs }, options);
  }

  persist(key: string, options: T.WriteOptions = {}): Promise<T.Written> {
    return this.#one({ op: "persist", key }, options);
  }

  /** Draws an id to save before a write is sent. However late that is sent again, it applies at most once. */
  newRequestId(options: T.CallOptions = {}): Promise<string> {
    return this.#call("newRequestId", options);
  }

  /** Reads a page of the keys with a `{group}` tag, without their values. */
  list(group: string, options: { after?: string | undefined; limit?: number } & T.CallOptions = {}): Promise<T.Page> {
    return this.#call("list", { ...fieldsOf(options), group });
  }

  /** Yields a key's state, and then later ones. It may skip a brief state, waits out failures of peers, and ends with the signal. */
  watch(key: string, options: Pick<T.CallOptions, "signal"> = {}): AsyncGenerator<T.State, void, undefined> {
    return this.#follow("watch", { ...fieldsOf(options), key });
  }

  /** Yields a group's changes since a cursor: the first page at once, and then each as it comes. */
  watchGroup(group: string, options: T.Since & Pick<T.CallOptions, "signal"> = {}): AsyncGenerator<T.Changes, void, undefined> {
    return this.#follow("watchGroup", { ...fieldsOf(options), group });
  }

  /** Reads a page of the keys of a group that were written or deleted since a cursor, or with none, of all its keys. */
  changes(group: string, options: T.Since & { limit?: number } & T.CallOptions = {}): Promise<T.Changes> {
    return this.#call("changes", { ...fieldsOf(options), group });
  }

  /** Reads a page of a group's keys in order, with their values. */
  sorted(group: string, options: T.KeyRange & T.CallOptions = {}): Promise<T.Page> {
    return this.#call("sorted", { ...fieldsOf(options), group });
  }

  /** Deletes a group's keys, or those with a prefix. It is not atomic: after an error, run it again. */
  deleteGroup(group: string, options: { prefix?: string } & T.CallOptions = {}): Promise<{ deletedCount: number }> {
    return this.#call("deleteGroup", { ...fieldsOf(options), group });
  }

  /** Opens this device's copy of a group, or begins one. It needs no signal. A page keeps it in IndexedDB, and Node in `dir`. */
  async local(group: string, options: T.LocalOptions = {}): Promise<Local> {
    const copy = await this.#call<number>("local", { ...fieldsOf(options), group });
    return new Local({ call: (name, given) => this.#call(name, given), follow: (name, given) => this.#follow(name, given) }, copy, this.#kept(group, options));
  }

  /** Removes a group's copy, with any writes that wait and its kept page. Close it first, or it fills again. */
  async eraseLocal(group: string, options: T.LocalOptions = {}): Promise<void> {
    await this.#call("eraseLocal", { ...fieldsOf(options), group });
    await this.#kept(group, options).erase();
  }

  /** Reads the room that a group takes, or the whole app. */
  usage(options: { group?: string } & T.CallOptions = {}): Promise<T.Usage> {
    return this.#call("group" in fieldsOf(options) ? "groupUsage" : "usage", options);
  }

  /** Gives the address of the member whose file this is, or "". */
  address(): Promise<string> {
    return this.#call("address", {});
  }

  /** Pays the member with an address. The owner may give a name, and says whom it is `from`. */
  pay(to: string, amount: T.Amount, currency: string, options: T.TxnOptions & T.Proof & { note?: string; from?: string } = {}): Promise<T.Written> {
    return this.#one({ op: "pay", to, amount, currency }, options);
  }

  /** Reads the member's own account. The owner names a `member`. */
  balance(currency: string, options: T.CallOptions & { member?: string } = {}): Promise<T.Balance> {
    return this.#members("balance", { ...fieldsOf(options), currency });
  }

  /** Reads an account's newest 100 payments, or its `last` 1 to 1,000. */
  history(currency: string, options: T.CallOptions & Pick<T.ItemRange, "last" | "before"> & { member?: string } = {}): Promise<T.History> {
    return this.#members("history", { ...fieldsOf(options), currency });
  }

  /** Reads the payments that are dated `from` one time until before another, and the balances at both ends. */
  statement(currency: string, options: T.CallOptions & { member?: string; from?: Date; to?: Date } = {}): Promise<T.Statement> {
    return this.#members("statement", { ...fieldsOf(options), currency });
  }

  /** Yields an account at once, and again after it changes, with every payment since a `cursor`. With none, it begins from now. */
  watchAccount(currency: string, options: Pick<T.CallOptions, "signal"> & { member?: string; cursor?: T.Serial | undefined } = {}): AsyncGenerator<T.AccountNews, void, undefined> {
    return this.#follow("watchAccount", { ...fieldsOf(options), currency });
  }

  /** Reads all of a currency's balances `at` a time, or now. It needs the app's file, or a device that may export. */
  report(currency: string, options: T.CallOptions & { at?: Date } = {}): Promise<T.Report> {
    return this.#members("report", { ...fieldsOf(options), currency });
  }

  /** Makes the text of another file with this member's rights. It is senior to this one, and junior to earlier spares. */
  async spare(options: T.CallOptions = {}): Promise<string> {
    return (await this.#members<{ file: string }>("spare", options)).file;
  }

  /** Shuts out every pass that is junior to this one. */
  async takeOver(options: T.CallOptions = {}): Promise<void> {
    await this.#members("take_over", options);
  }

  /** Has an officer take one of a role's invitations. For a week, the same name gives the same one. */
  admit(role: string, name: string, options: T.CallOptions = {}): Promise<T.Invitation> {
    return this.#members("admit", { ...fieldsOf(options), role, name });
  }

  /** Has an officer shut out all the passes of the member with an address, until the owner resets it. */
  async suspend(member: string, options: T.CallOptions = {}): Promise<void> {
    await this.#members("suspend", { ...fieldsOf(options), member });
  }

  /** Has the owner enrol members in advance, for officers to admit. It gives their names. */
  async reserve(role: string, count: number, options: T.CallOptions & T.Role & { expiresMs?: number } = {}): Promise<string[]> {
    return (await this.#members<{ names: string[] }>("reserve", { ...fieldsOf(options), role, count })).names;
  }

  /**
   * Adds a member. This and the next seven need the app's own file. A removed member's name is `invalid`, unless
   * `returning` says that this is the same person: she gets her address, balances, notes and posts back.
   */
  invite(name: string, options: T.CallOptions & { expiresMs?: number; returning?: boolean } = {}): Promise<T.Invitation> {
    return this.#members("invite", { ...fieldsOf(options), name });
  }

  async grant(name: string, group: string, right: T.Right, options: T.CallOptions & { budgetBytes?: number } = {}): Promise<void> {
    await this.#members("grant", { ...fieldsOf(options), name, group, right });
  }

  /** Takes away a member's right to one `group`, or else all its rights. */
  async removeMember(name: string, options: T.CallOptions & { group?: string } = {}): Promise<void> {
    await this.#members("remove_member", { ...fieldsOf(options), name });
  }

  /** Shuts a lost phone out, and invites the member again. */
  resetMember(name: string, options: T.CallOptions & { expiresMs?: number } = {}): Promise<T.Invitation> {
    return this.#members("reset_member", { ...fieldsOf(options), name });
  }

  async members(options: T.CallOptions = {}): Promise<T.Member[]> {
    return (await this.#members<{ members: T.Member[] }>("members", options)).members;
  }

  async openAccount(name: string, currency: string, options: T.CallOptions & { creditLimit?: T.Amount; budgetBytes?: number } = {}): Promise<void> {
    await this.#members("open_account", { ...fieldsOf(options), name, currency });
  }

  /** Has the owner enrol a till, or change its price. It gives the till's group, which is its address too. */
  async openTill(name: string, currency: string, price: T.Amount, options: T.CallOptions = {}): Promise<string> {
    return (await this.#members<{ group: string }>("open_till", { ...fieldsOf(options), name, currency, price })).group;
  }

  async closeAccount(name: string, currency: string, options: T.CallOptions = {}): Promise<void> {
    await this.#members("close_account", { ...fieldsOf(options), name, currency });
  }

  /** Drops an account's payments up to and including one. */
  async trimHistory(name: string, currency: string, item: T.Serial, options: T.CallOptions = {}): Promise<void> {
    await this.#members("trim_history", { ...fieldsOf(options), name, currency, item });
  }

  /** Asks who holds a key. */
  locate(key: string, options: T.CallOptions = {}): Promise<T.Location> {
    return this.#call("locate", { ...fieldsOf(options), key });
  }

  /** Asks how the arc at a position is doing. */
  arc(position: string, options: T.CallOptions = {}): Promise<T.Arc> {
    return this.#call("arc", { ...fieldsOf(options), position });
  }

  /** Gives what has been heard of every arc, and keeps asking them for a while. */
  ring(): Promise<T.Ring> {
    return this.#call("ring", {});
  }

  /** Ends the connections. Calls under way fail as if they were aborted. */
  close(): Promise<void> {
    return (this.#closing ??= this.#call<undefined>("close", {}).finally(async () => {
      await Promise.allSettled(this.#underWay); // only the Go client knows which writes had set out
      this.#runtime.end(failure("unavailable", "the client is closed"));
    }));
  }

  async #one(op: T.Op & { key?: string }, options: T.WriteOptions): Promise<T.Written> {
    const { receipt, ...own } = part(options, false) as T.Proof;
    const { results, ...reply } = await this.transact({ ...txnOf(op, own), ...(receipt !== undefined && { receipt }) }, part(options, true));
    return { ...results[0], ...reply } as T.Written;
  }

  #members<Answer>(call: string, options: object): Promise<Answer> {
    return this.#call("members", { ...part(options, true), call, with: part(options, false) });
  }

  async #call<Answer>(name: string, given: object): Promise<Answer> {
    const { timeoutMs = this.#timeoutMs, ...options } = fieldsOf<T.TxnOptions>(given);
    const call = this.#follow<Answer>(name, { ...options, timeoutMs });
    const first = call.next();
    this.#underWay.add(first);
    try {
      const { done, value } = await first;
      if (done) throw failure("unavailable", "the call was aborted before anything was sent");
      return value;
    } catch (error) {
      await new Promise((turn) => setTimeout(turn)); // a loop that retries at once must let the page run, and hear the ring
      throw error instanceof RingcohortError && error.requestId === undefined && typeof options.requestId === "string" ? unsent(error, options.requestId) : error;
    } finally {
      this.#underWay.delete(first);
      await call.return();
    }
  }

  #follow<Answer>(name: string, options: object): AsyncGenerator<Answer, void, undefined> {
    return this.#runtime.answers(name, { ...options, timeoutMs: undefined, signal: undefined }, options);
  }
}
