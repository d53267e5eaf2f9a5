import { fieldsOf } from "./json.js";
import type { Kept } from "./kept.js";
import type * as T from "./types.js";

/** The client's ways to call the Go client. */
export interface Calls {
  call<Answer>(name: string, given: object): Promise<Answer>;
  follow<Answer>(name: string, given: object): AsyncGenerator<Answer, void, undefined>;
}

/** One op as a transaction. Any option but `ifVersion` goes into the op, so that the Go client refuses a misspelt one. */
export function txnOf(op: T.Op & { key?: string }, options: object): T.Txn {
  const fields = fieldsOf<T.Guard>(options);
  const { ifVersion, ...rest } = fields;
  return { checks: "ifVersion" in fields ? [{ key: op.key ?? "", version: ifVersion as T.Serial }] : [], ops: [{ ...rest, ...op }] };
}

/** A group that is kept on this device, sealed. Every tab shares it. Only `sync` waits for the ring. */
export class Local {
  readonly #calls: Calls;
  readonly #copy: number;
  readonly #kept: Kept;

  /** Use `Client.local`. */
  constructor(calls: Calls, copy: number, kept: Kept) {
    this.#calls = calls;
    this.#copy = copy;
    this.#kept = kept;
  }

  /** Reads a key as the queued writes would leave it. An absent one has `found: false`. */
  get(key: string): Promise<T.LocalState & T.Aged> {
    return this.#call("get", { key });
  }

  /** Reads a page of keys in order, with their values. */
  find(query: T.Query = {}): Promise<T.LocalPage> {
    return this.#call("find", { with: query });
  }

  /** Keeps one page that `find` gave, for `keptPage` to show at the next visit. */
  keep(page: T.LocalPage): Promise<void> {
    return this.#kept.write(page);
  }

  /**
   * Stores a transaction, and gives its id. It applies exactly once, however late, or becomes a clash. A put or a delete
   * clashes if its key has changed since the copy showed it, unless the transaction has its own check of that key.
   */
  queue(txn: T.Txn): Promise<number> {
    return this.#call("queue", { txn });
  }

  /** Give `ifVersion` the version that the user saw, since the copy may have moved on. */
  put(key: string, value: T.Value, options: T.Guard & T.Expiry & { keepTtl?: boolean } = {}): Promise<number> {
    return this.queue(txnOf({ op: "put", key, value }, options));
  }

  delete(key: string, options: T.Guard = {}): Promise<number> {
    return this.queue(txnOf({ op: "delete", key }, options));
  }

  status(): Promise<T.LocalStatus> {
    return this.#call("status", {});
  }

  /** Yields the status at once, and again when it or any key has changed, in this tab or another. */
  watch(options: Pick<T.CallOptions, "signal"> = {}): AsyncGenerator<T.LocalStatus, void, undefined> {
    return this.#calls.follow("local.watch", { ...fieldsOf(options), copy: this.#copy });
  }

  /** Forgets a clash. */
  dismiss(id: number): Promise<void> {
    return this.#call("dismiss", { id });
  }

  /** Sends the queued writes and fetches the changes now. What it has done is kept if it fails. */
  sync(options: T.CallOptions = {}): Promise<void> {
    return this.#call("sync", options);
  }

  /** Leaves any waiting writes for the next tab. Closing the client does this too. */
  close(): Promise<void> {
    return this.#call("close", {});
  }

  #call<Answer>(name: string, given: object): Promise<Answer> {
    return this.#calls.call(`local.${name}`, { ...fieldsOf(given), copy: this.#copy });
  }
}
