// Streams to peers' doors, by WebTransport or else WebSocket. The Go client seals all that they carry.
import { overSocket, overTransport, type Hear, type Stream } from "./streams.js";

export type Way = "webtransport" | "websocket";

/** How long WebTransport has before WebSocket is tried beside it: two slow round trips. */
const headStartMs = 400;
/** How long a dial has once WebSocket is tried. WebTransport alone is waited for: Chromium may hold it back for longer, and each new dial adds to that. */
const socketTimeoutMs = 5000;
/** Anyone can write an address, and it must name a host and nothing more. */
const hostAndPort = /^([\w.-]+|\[[\da-f:.]+\]):\d+$/i;

export class Doors {
  readonly #socketClass: typeof WebSocket;
  readonly #ways: Way[];
  /** The way that last reached a door. */
  way: Way | undefined;
  /** How many doors have answered and are still open. */
  open = 0;

  constructor(socketClass: typeof WebSocket) {
    this.#socketClass = socketClass;
    this.#ways = "WebTransport" in globalThis ? ["webtransport", "websocket"] : ["websocket"];
  }

  /** The first way to bring bytes becomes the stream. Nothing is sent before that, but for the path. */
  dial(addr: string, path: string, hashes: Uint8Array<ArrayBuffer>[], hear: Hear): Stream {
    const untried = hostAndPort.test(addr) ? [...this.#ways] : [];
    const tried = new Set<Stream>();
    let chosen: Stream | undefined;
    let deadline: ReturnType<typeof setTimeout> | undefined;

    const choose = (stream?: Stream) => {
      clearTimeout(timer);
      clearTimeout(deadline);
      untried.length = 0;
      for (const other of tried) if (other !== stream && tried.delete(other)) other.close();
      this.open += Number(stream !== undefined) - Number(chosen !== undefined);
      chosen = stream;
    };
    const begin = (way: Way) => {
      const heard: Hear = (event) => {
        if (!tried.has(stream)) return;
        if (event === "ended") {
          tried.delete(stream);
          stream.close();
          tryNext();
          return;
        }
        if (!chosen) {
          choose(stream);
          this.way = way;
        }
        hear(event);
      };
      const stream = way === "webtransport" ? overTransport(`https://${addr}${path}`, hashes, heard) : overSocket(new this.#socketClass(`ws://${addr}${path}`), heard);
      tried.add(stream);
      if (way === "websocket") deadline = setTimeout(() => hear("ended"), socketTimeoutMs);
    };
    const tryNext = () => {
      for (let way; (way = untried.shift()); ) {
        try {
          begin(way);
          return;
        } catch {
          // The browser forbids it, as it does plain WebSocket on an HTTPS page, or the address is resting.
        }
      }
      if (tried.size === 0) {
        clearTimeout(timer);
        timer = setTimeout(() => hear("ended"));
      }
    };
    let timer = setTimeout(tryNext, this.way === "websocket" ? 0 : headStartMs);
    tryNext();
    return { send: (bytes) => (chosen && tried.has(chosen) ? chosen.send(bytes) : true), close: () => choose() };
  }
}
