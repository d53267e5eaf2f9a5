// One instance of the Go client, and the calls that are under way in it.
import { Doors } from "./doors.js";
import { DeviceFileError, failure, RingcohortError, UnreachableError, type Problem } from "./errors.js";
import { newGo, type Go } from "./go.js";
import { decode, encode } from "./json.js";
import type { OpenStore } from "./store.js";
import type { CallOptions } from "./types.js";

/** What differs between a browser and Node. */
export interface Platform {
  module: WebAssembly.Module;
  socketClass: typeof WebSocket;
  /** Go's `fs`, `path` and `process`. It has stand-ins for any that is missing. */
  system: object;
  env: Record<string, string>;
  store: OpenStore;
}

/** The first three are for cmd/ringcohort-wasm to call, and it adds the rest. */
interface Bridge {
  dial: Doors["dial"];
  store: OpenStore;
  /** With no text, the call is over. */
  answer(id: number, text?: string, problem?: string): void;
  open(id: number, deviceFile: string, memory: string | undefined): void;
  start(id: number, name: string, given: string, timeoutMs: number): void;
  next(id: number): void;
  cancel(id: number): void;
}

type Answer = { text: string | undefined } | { error: RingcohortError };

const maxTimeoutMs = 10 * 60_000;

export class Runtime {
  readonly doors: Doors;
  readonly #go: Go;
  readonly #bridge: Bridge;
  readonly #waiting = new Map<number, (answer: Answer) => void>();
  #lastId = 0;
  /** Why no call can be made any more. */
  #ended: RingcohortError | undefined;

  private constructor(platform: Platform) {
    this.doors = new Doors(platform.socketClass);
    this.#bridge = {
      dial: this.doors.dial.bind(this.doors),
      store: platform.store,
      answer: (id, text, problem) => this.#waiting.get(id)?.(problem === undefined ? { text } : { error: this.#errorOf(problem) }),
    } as Bridge;
    this.#go = newGo({ Object, Array, Uint8Array, Date, TextEncoder, TextDecoder, console, crypto, performance, ...platform.system, bridge: this.#bridge });
    this.#go.env = platform.env;
  }

  /** With no file, it can only join. */
  static async start(platform: Platform, deviceFile: string | undefined, memory: string | undefined): Promise<Runtime> {
    const runtime = new Runtime(platform);
    const crashed = () => runtime.end(failure("internal", "the client has crashed, and any write under way may have been applied"));
    runtime.#go.run(await WebAssembly.instantiate(platform.module, runtime.#go.importObject)).then(crashed, crashed);
    try {
      if (deviceFile !== undefined) await runtime.#await(0, () => runtime.#bridge.open(0, deviceFile, memory));
    } catch (error) {
      runtime.end(error as RingcohortError);
      throw error;
    }
    return runtime;
  }

  /** A call's answers: one, or a watch's many. Each is fetched only when it is wanted. */
  answers<T>(name: string, given: object, options: CallOptions): AsyncGenerator<T, void, undefined> {
    const id = ++this.#lastId;
    const cancel = () => {
      if (!this.#ended) this.#bridge.cancel(id);
    };
    const answers = this.#fetch<T>(id, cancel, name, given, options);
    // A generator queues these behind a pending next(), which for a quiet key could be for ever.
    const [end, fail] = [answers.return.bind(answers), answers.throw.bind(answers)];
    answers.return = (value) => {
      cancel();
      return end(value);
    };
    answers.throw = (error) => {
      cancel();
      return fail(error);
    };
    return answers;
  }

  async *#fetch<T>(id: number, cancel: () => void, name: string, given: object, { timeoutMs, signal }: CallOptions): AsyncGenerator<T, void, undefined> {
    if (timeoutMs !== undefined && !(Number.isFinite(timeoutMs) && timeoutMs >= 1 && timeoutMs <= maxTimeoutMs)) {
      throw failure("invalid", `a timeout is from 1 ms to 10 minutes, and not ${timeoutMs}`);
    }
    if (signal?.aborted) return;
    signal?.addEventListener("abort", cancel);
    try {
      let ask = () => this.#bridge.start(id, name, encode(given), timeoutMs ?? 0);
      for (let text; (text = await this.#await(id, ask)) !== undefined; ask = () => this.#bridge.next(id)) {
        yield decode(text) as T;
        if (signal?.aborted) return;
      }
    } finally {
      signal?.removeEventListener("abort", cancel);
      cancel();
    }
  }

  /** Stops the instance, whose timers would keep it in memory and keep Node running. */
  end(why: RingcohortError): void {
    this.#ended ??= why;
    this.#go._resume = () => undefined;
    for (const timer of this.#go._scheduledTimeouts.values()) clearTimeout(timer);
    this.#go._scheduledTimeouts.clear();
    for (const settle of this.#waiting.values()) settle({ error: why });
  }

  async #await(id: number, ask: () => void): Promise<string | undefined> {
    if (this.#ended) throw this.#ended;
    const answer = await new Promise<Answer>((settle) => {
      this.#waiting.set(id, settle);
      ask();
    }).finally(() => this.#waiting.delete(id));
    if ("error" in answer) throw answer.error;
    return answer.text;
  }

  #errorOf(text: string): RingcohortError {
    const problem = decode(text) as Problem & { ofFile: boolean; cancelled: boolean };
    if (problem.ofFile) return new DeviceFileError(problem);
    if (problem.code === "unavailable" && !problem.cancelled && this.doors.open === 0) {
      return new UnreachableError({ ...problem, detail: `${problem.detail}; the ring is out of reach: no peer's door has answered` });
    }
    return new RingcohortError(problem);
  }
}
