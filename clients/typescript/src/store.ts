// Where a local copy lies. The Go client has all the logic, and this is its `local.Store`: a log of numbered, sealed records.

export type Stored = [number: number, data: Uint8Array];

/** Each call is atomic. */
export interface Store {
  /** The records whose numbers are above one, in order. */
  read(after: number): Promise<Stored[]>;
  /** Adds a record durably if the log ends at `last`, which is 0 for an empty log. With `replaces`, the earlier ones go. */
  append(last: number, number: number, data: Uint8Array, replaces: boolean): Promise<boolean>;
  erase(): Promise<void>;
  close(): void;
}

/** `nudge` says that another tab has appended. */
export type OpenStore = (dir: string, name: string, nudge: () => void) => Promise<Store>;
