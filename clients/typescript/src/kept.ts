// A page of a local copy that can be shown before the WebAssembly has started, which is most of a reopened tab's wait.
// It is sealed with a key drawn from the device's file, and lies in a store of its own. See journal/local-copy.md.
import { failure } from "./errors.js";
import type { OpenStore, Store } from "./store.js";
import type { LocalOptions, LocalPage } from "./types.js";

const nonceBytes = 12;

const bytesOf = (text: string) => new TextEncoder().encode(text);

const outward = (_: string, value: unknown) => (typeof value === "bigint" ? String(value) : value);

const inward = (name: string, value: unknown) => (name === "number" ? BigInt(value as string) : ["asOf", "expiresAt"].includes(name) ? new Date(value as string) : value);

/** Where one group's page is kept. */
export class Kept {
  readonly #within: <T>(work: (store: Store, key: CryptoKey) => Promise<T>) => Promise<T>;

  constructor(openStore: OpenStore, deviceFile: string, group: string, { dir = "" }: LocalOptions) {
    this.#within = async (work) => {
      const secret = await crypto.subtle.importKey("raw", bytesOf(deviceFile), "HKDF", false, ["deriveBits"]);
      const drawn = new Uint8Array(await crypto.subtle.deriveBits({ name: "HKDF", hash: "SHA-256", salt: bytesOf("ringcohort kept page"), info: bytesOf(group) }, secret, 384));
      const key = await crypto.subtle.importKey("raw", drawn.subarray(16), "AES-GCM", false, ["encrypt", "decrypt"]);
      const store = await openStore(dir, `page-${Array.from(drawn.subarray(0, 16), (byte) => byte.toString(16).padStart(2, "0")).join("")}`, () => undefined);
      return work(store, key).finally(() => store.close());
    };
  }

  /** A page that is missing or damaged is none, since the copy has the truth. */
  read(): Promise<LocalPage | undefined> {
    return this.#within(async (store, key) => {
      const sealed = (await store.read(0)).at(-1)?.[1] as Uint8Array<ArrayBuffer> | undefined;
      const text = sealed && (await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.subarray(0, nonceBytes) }, key, sealed.subarray(nonceBytes)));
      return text && (JSON.parse(new TextDecoder().decode(text), inward) as LocalPage);
    }).catch(() => undefined);
  }

  async write(page: LocalPage): Promise<void> {
    if (!Array.isArray((page as Partial<LocalPage> | undefined)?.keys)) throw failure("invalid", "keep takes a page that find gave");
    await this.#within(async (store, key) => {
      const iv = crypto.getRandomValues(new Uint8Array(nonceBytes));
      const text = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, bytesOf(JSON.stringify(page, outward)));
      const sealed = new Uint8Array(await new Blob([iv, text]).arrayBuffer());
      for (let last = -1; last < 0 || !(await store.append(last, last + 1, sealed, true)); ) last = (await store.read(0)).at(-1)?.[0] ?? 0;
    }).catch((error: unknown) => Promise.reject(failure("unavailable", `the page cannot be kept: ${String(error)}`)));
  }

  /** Without `crypto.subtle`, as on a page that is served by plain HTTP, none can have been kept. */
  async erase(): Promise<void> {
    if ("subtle" in crypto) await this.#within((store) => store.erase());
  }
}
