import type { Problem } from "./errors.js";

/** Text is stored as UTF-8. */
export type Value = string | Uint8Array;
/** A number must be a safe integer. */
export type Amount = bigint | number;
/** Versions and items' ids are decimal strings. The version "0" means that the key is absent. */
export type Serial = string;
export type Kind = "value" | "counter" | "list" | "collection";

export interface CallOptions {
  /** How long to try. The default is the client's. */
  timeoutMs?: number;
  /** Ends the call. A write that has begun then fails as `outcome_unknown`. */
  signal?: AbortSignal;
}

export interface TxnOptions extends CallOptions {
  /** A write that repeats the id within an hour, from any tab or device, gets the first outcome. */
  requestId?: string;
}

export interface Guard {
  ifVersion?: Serial;
}

export interface Proof {
  /** Asks for the write's receipt. */
  receipt?: boolean;
}

export interface WriteOptions extends TxnOptions, Guard, Proof {}

export interface Expiry {
  ttlMs?: number;
}

export interface Authored {
  /** An address. The owner gives it to write a value as that member's, who can then still change it. */
  author?: string | undefined;
}

export interface Bounds {
  min?: Amount;
  max?: Amount;
}

/** Some items of a list or collection: `limit` from `after` on, or the newest `last` that lie before `before`. */
export interface ItemRange {
  after?: Serial | undefined;
  limit?: number;
  last?: number;
  before?: Serial | undefined;
}

export type Check = { key: Value } & ({ version: Serial } | { exists: boolean });

export type Op =
  | { op: "delete"; blinded: string }
  | { op: "pay"; currency: string; to: string; amount: Amount; note?: string; from?: string }
  | ({ key: Value } & (
      | ({ op: "get" } & ItemRange)
      | ({ op: "put"; value: Value; keepTtl?: boolean } & Expiry & Authored)
      | { op: "delete" }
      | ({ op: "add"; amount: Amount } & Bounds & Expiry)
      | ({ op: "append"; value: Value; keep?: number } & Expiry & Authored)
      | ({ op: "insert"; value: Value } & Expiry & Authored)
      | { op: "remove"; item: Serial }
      | ({ op: "replace"; item: Serial; value: Value } & Authored)
      | ({ op: "trim" } & ({ item: Serial } | { keep: number }))
      | { op: "expire"; ttlMs: number }
      | { op: "persist" }
    ));

/** Checks and ops that take effect together or not at all. */
export interface Txn extends Proof {
  checks?: Check[];
  ops?: Op[];
}

/** Text, or base64 for bytes that are not UTF-8. `bytesOf` takes either. */
export interface Bytes {
  value?: string;
  valueBase64?: string;
}

export interface Name {
  key?: string;
  keyBase64?: string;
}

export interface Item extends Bytes {
  id: Serial;
  /** The device's file cannot unseal it. */
  unreadable?: boolean;
  /** The address of the member who wrote it. */
  author?: string;
}

/** What one op came to. A write gives only what the ring has settled. */
export interface Result extends Bytes {
  found?: boolean;
  kind?: Kind;
  version?: Serial;
  /** A counter's balance. */
  number?: bigint;
  items?: Item[];
  length?: number;
  more?: boolean;
  /** The id that an append or an insert gave. */
  item?: Serial;
  expiresAt?: Date;
  /** The address of the member who wrote a value. */
  author?: string;
}

/** A key as it was read. */
export interface State extends Result, Name {
  version: Serial;
}

export interface Written extends Result {
  requestId: string;
  /** The text of a file for `ringcohort verify`, if it was asked for. */
  receipt?: string;
}

export interface Reply {
  results: Result[];
  requestId?: string;
  receipt?: string;
}

/** A stored key that the device's file cannot unseal. */
export interface Unreadable extends Name {
  blinded?: string;
  reason: string;
}

export interface Page {
  keys: State[];
  unreadable?: Unreadable[];
  /** Pass it as `after` until it is absent. */
  next?: string;
  /** In place of a sorted page's `next`, for a key that is not UTF-8. */
  nextBase64?: string;
}

export interface KeyRange {
  prefix?: string;
  after?: Value | undefined;
  reverse?: boolean;
  limit?: number;
}

export interface Since {
  since?: string | undefined;
}

export interface Changes {
  keys: State[];
  deleted: Name[];
  unreadable?: Unreadable[];
  /** Pass it as `since`. */
  cursor: string;
  more: boolean;
  /** The cursor was too old, so this is the first page: drop the copy. */
  reset: boolean;
}

export interface LocalOptions {
  /** Node needs a folder. In a page, another name gives another copy. */
  dir?: string;
}

/**
 * A test of a JSON value's `field`, or of any of its `fields`: a name, or several with dots between them. An array passes if
 * an element does. With no field, the whole value is tested. Only `equals` heeds case.
 */
export type Match = { field?: string; fields?: string[] } & ({ equals: string } | { startsWith: string } | { contains: string });

export interface Query extends KeyRange {
  /** All must pass. */
  where?: Match[];
}

export interface Aged {
  /** The copy has every write that was saved before then. It is absent until the copy has been filled. */
  asOf?: Date;
}

/** A key in a local copy. It has a list's length, and none of its items. */
export interface LocalState extends State {
  /** A write to it waits. Its version may then be good only in this copy's checks. */
  pending?: boolean;
  unreadable?: boolean;
}

export interface LocalPage extends Aged, Pick<Page, "next" | "nextBase64"> {
  keys: LocalState[];
}

/** A queued write that was not applied, or with the code `outcome_unknown`, may not have been. */
export interface Clash {
  id: number;
  /** To insist, queue its `ops` again. */
  txn: Required<Pick<Txn, "checks" | "ops">>;
  queuedAt: Date;
  problem: Problem;
}

export interface LocalStatus extends Aged {
  /** How many queued writes have no outcome yet. */
  waiting: number;
  /** They stay until they are dismissed. */
  clashes: Clash[];
  /** Why the last try to reach the ring failed. */
  problem?: Problem;
}

export interface Usage {
  quotaBytes: number;
  usedBytes: number;
  overheadBytes: number;
  missingArcs: string[];
}

export type Right = "read" | "post" | "buy" | "write";

export interface Invitation {
  /** A link for `join`, which works once. */
  invitation: string;
  address: string;
  /** A lost app file had sealed its entry, so it has a new address and no rights. */
  rightsLost?: boolean;
}

export interface Member {
  name: string;
  address: string;
  removed?: boolean;
  /** A lost app file sealed its entry, so nothing else is known. */
  unreadable?: boolean;
  grants: { group: string; right: Right; budgetBytes: number }[];
  accounts: { currency: string; creditLimit: bigint; budgetBytes: number }[];
  /** Of a place that was reserved, which is `waiting` until somebody has joined. */
  role?: string;
  waiting?: boolean;
  /** The name that an officer gave, and her address. */
  knownAs?: string;
  admittedBy?: string;
  /** A pass has been shut out, or all have. They keep its secrets until it is reset. */
  struck?: boolean;
  suspended?: boolean;
}

/** What newcomers of one kind begin with. */
export interface Role {
  grants?: { group: string; right: Right; budgetBytes?: number }[];
  accounts?: { currency: string; creditLimit?: Amount; budgetBytes?: number }[];
}

export interface Balance {
  address: string;
  balance: bigint;
  creditLimit: bigint;
}

/** Voters vouch for all but the note. */
export interface Payment {
  id: Serial;
  /** Begins its receipt's. This and the time are the same in both histories. */
  transaction?: string;
  from: string;
  to: string;
  amount: bigint;
  time: Date;
  /** Begins the key that signed it. It is absent if the owner did. */
  pass?: string;
  note?: string;
  unreadable?: boolean;
}

export interface History {
  /** Oldest first. */
  entries: Payment[];
  /** Whether there are older ones. */
  more?: boolean;
}

export interface Statement {
  address: string;
  opening: bigint;
  closing: bigint;
  /** By date. */
  entries: Payment[];
  /** Some payments may be missing, and count in `opening` instead. */
  trimmed?: boolean;
}

export interface AccountNews extends Balance {
  entries: Payment[];
  /** The balance counts payments that are yet to be given. */
  more?: boolean;
  cursor: Serial;
}

export interface Report {
  accounts: { name: string; address: string; balance: bigint; trimmed?: boolean }[];
  /** 0, unless payments since then have been trimmed, or deleted with a closed account. */
  sum: bigint;
}

export interface Location {
  position: string;
  arc: string;
  generation: number;
  epoch: number;
  coordinator: string;
  cohort: string[];
  standbys: string[];
}

export type Health = "healthy" | "at_risk" | "out" | "silent";

export interface Holder {
  id: string;
  position: string;
  public: boolean;
  addr?: string;
  down: boolean;
  rules?: number;
}

export interface Arc {
  arc: string;
  state: Health;
  epoch: number;
  need: number;
  voters: Holder[];
  standbys: Holder[];
  reporter?: string;
  coordinator?: string;
  current: boolean;
  height: Serial;
  bytes: number;
  copying: string[];
}

export interface Ring {
  /** Whether every arc has been heard of. Ask again until it is. */
  complete: boolean;
  peers: number;
  peersDown: number;
  arcs: { arc: string; state: Health; up: number; voters: number; need: number; bytes: number; copying: number; ageS: number }[];
  seatsByRules: Record<string, number>;
  bins: [up: number, down: number][];
}
