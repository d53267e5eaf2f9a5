export type { Client, OpenOptions } from "./client.js";
export type { Way } from "./doors.js";
export { DeviceFileError, RingcohortError, UnreachableError, type Code, type Problem } from "./errors.js";
export { bytesOf } from "./json.js";
export type { Local } from "./local.js";
export type * from "./types.js";
