/** The HTTP API's codes. */
export type Code = "invalid" | "denied" | "not_found" | "check_failed" | "too_large" | "unavailable" | "outcome_unknown" | "full" | "internal";

export interface Problem {
  code: Code;
  detail: string;
  reason?: Code;
  requestId?: string;
  arc?: string;
  answered?: number;
  voters?: number;
}

/** Any failure of a call. */
export class RingcohortError extends Error {
  override name = "RingcohortError";
  readonly code: Code;
  /** `full` or `too_large`, if that refused a write whose id may have been sent before. The code is then `outcome_unknown`. */
  readonly reason: Code | undefined;
  /** To retry a write with. */
  readonly requestId: string | undefined;
  /** Where the call got stuck, and how many of that arc's voters answered. */
  readonly arc: string | undefined;
  readonly answered: number | undefined;
  readonly voters: number | undefined;

  constructor(problem: Problem) {
    super(problem.detail);
    ({ code: this.code, reason: this.reason, requestId: this.requestId, arc: this.arc, answered: this.answered, voters: this.voters } = problem);
  }
}

/** The device's file is damaged, has lapsed, or is another ring's. */
export class DeviceFileError extends RingcohortError {
  override name = "DeviceFileError";
}

/** No peer's door could be reached. */
export class UnreachableError extends RingcohortError {
  override name = "UnreachableError";
}

export function failure(code: Code, words: string): RingcohortError {
  return new RingcohortError({ code, detail: `${code}: ${words}` });
}

/** The error of a write that never reached the Go client, as that would have told it. An earlier call may have used the id. */
export function unsent({ code, message }: RingcohortError, requestId: string): RingcohortError {
  if (code !== "unavailable") return new RingcohortError({ code, detail: message, requestId });
  const detail = message.replace(code, "outcome_unknown: this call changed nothing, but any other with its request id may have");
  return new RingcohortError({ code: "outcome_unknown", detail, requestId });
}
