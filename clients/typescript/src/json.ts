// The Go client speaks the HTTP API's JSON. Here its names are in camel case, counters are bigints, and values may be bytes.
import { failure } from "./errors.js";
import type { Bytes } from "./types.js";

/** To leave one of these out because a variable was unset would drop a guard that was meant. */
const guards = new Set(["min", "max", "version", "exists", "checks", "requestId", "ttlMs", "expiresMs", "budgetBytes", "group", "prefix", "where", "field", "fields"]);
const counters = new Set(["balance", "amount", "credit_limit", "number", "min", "max", "opening", "closing", "sum"]);
const dates = new Set(["expires_at", "time", "as_of", "queued_at"]);

/** As `await` sees it, so that another frame's or library's counts too. */
const isPromise = (value: unknown): boolean => typeof (Object(value) as { then?: unknown }).then === "function";

/** An object's fields, with its getters and those that it inherits. A spread would drop them, and with them a guard.
 * A promise or a bare value has none to give, and becomes a field that every call refuses. */
export function fieldsOf<T extends object>(given: T): T {
  if (Object(given) !== given || isPromise(given)) return { options: given } as T;
  const fields: Record<string, unknown> = { ...(given as object) };
  for (let from: unknown = Object(given); from !== null; from = Object.getPrototypeOf(from)) {
    for (const [name, field] of Object.entries(Object.getOwnPropertyDescriptors(from))) {
      if (name !== "__proto__" && !Object.hasOwn(fields, name) && typeof field.value !== "function") fields[name] = Reflect.get(Object(given) as object, name);
    }
  }
  return fields as T;
}

export function encode(given: object): string {
  return JSON.stringify(outward(given, "the input"));
}

function outward(value: unknown, name: string): unknown {
  if (value === null || (value === undefined && guards.has(name))) {
    throw failure("invalid", `${name} is ${String(value)}: give it a value, or leave it out`);
  }
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw failure("invalid", `${name} must be a whole number, or past 2^53 a bigint, and not ${value}`);
  }
  if (typeof value === "function" || typeof value === "symbol") throw failure("invalid", `${name} is a ${typeof value}`); // JSON would leave it out
  if (isPromise(value)) throw failure("invalid", `${name} is a promise: await it`);
  if (typeof value === "bigint") return String(value);
  if (typeof value !== "object") return value;
  if (value instanceof Date && ["from", "to", "at"].includes(name)) return Number.isNaN(value.getTime()) ? String(value) : value.toISOString();
  if (Array.isArray(value)) return value.map((item, i) => outward(item, `${name}[${i}]`));
  return Object.fromEntries(
    Object.entries(fieldsOf(value)).map(([field, inner]) =>
      inner instanceof Uint8Array ? [`${field}_base64`, toBase64(inner)] : [field.replace(/[A-Z]/g, (c) => `_${c.toLowerCase()}`), outward(inner, field)],
    ),
  );
}

export function decode(text: string): unknown {
  return inward(JSON.parse(text), "");
}

function inward(value: unknown, name: string): unknown {
  if (counters.has(name)) return BigInt(value as string | number);
  if (dates.has(name)) return new Date(value as string);
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map((item) => inward(item, ""));
  return Object.fromEntries(Object.entries(value).map(([field, inner]) => [field.replace(/_(.)/g, (_, c: string) => c.toUpperCase()), inward(inner, field)]));
}

function toBase64(bytes: Uint8Array): string {
  const step = 8192; // a call takes only so many arguments
  let text = "";
  for (let at = 0; at < bytes.length; at += step) text += Reflect.apply(String.fromCharCode, null, bytes.subarray(at, at + step)) as string;
  return btoa(text);
}

/** The bytes of a value or an item, in whichever form it came. */
export function bytesOf({ value, valueBase64 }: Bytes): Uint8Array {
  if (value !== undefined) return new TextEncoder().encode(value);
  if (valueBase64 === undefined) throw failure("invalid", "this result holds no value");
  const text = atob(valueBase64);
  return new Uint8Array(text.length).map((_, i) => text.charCodeAt(i));
}
