import WebSocket from "ws";

/** The Go client takes no more at once. */
const maxPayload = 12 << 20;
/** Time for the last messages to leave. */
const closeTimeoutMs = 1000;

/** A door is untrusted. By default `ws` would inflate its messages to 100 MiB, and wait 30 s for its farewell. */
export class NodeSocket extends WebSocket {
  constructor(url: string) {
    super(url, { perMessageDeflate: false, maxPayload });
  }

  override close(code?: number, reason?: string | Buffer): void {
    super.close(code, reason);
    setTimeout(() => this.terminate(), closeTimeoutMs).unref();
  }
}
