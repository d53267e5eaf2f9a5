// Chromium holds a failed WebTransport handshake against a page for five minutes, above all if that host has failed before.
// Each doubles the wait before any further one, so that about ten shut the page out. So an address that has failed is left alone.

const restMs = 5 * 60_000;
/** While no door is open the fault may be the page's own, so one resting address is tried, ever more rarely. */
const [firstProbeMs, lastProbeMs] = [1000, restMs / 5];
/** A page that has been served begins only so many handshakes until one succeeds, since its own line may be dead. After that it probes. */
const maxUnanswered = 3;

export class Rests {
  readonly #failedAt = new Map<string, number>();
  #open = 0;
  #probeMs = firstProbeMs;
  #probedAt = -Infinity;
  /** The handshakes begun since one last succeeded. */
  #unanswered: { addr: string; at: number }[] | undefined;

  mayCall(addr: string, now = performance.now()): boolean {
    if (typeof navigator === "object" && "onLine" in navigator && !navigator.onLine) return false;
    for (const [old, at] of this.#failedAt) if (now - at >= restMs) this.#failedAt.delete(old);
    const cut = (this.#unanswered?.length ?? 0) >= maxUnanswered;
    const restingSince = cut ? this.#unanswered?.at(-1)?.at : this.#failedAt.get(addr);
    if (restingSince !== undefined) {
      if ((this.#open > 0 && this.#failedAt.has(addr)) || now - Math.max(restingSince, this.#probedAt) < this.#probeMs) return false;
      [this.#probedAt, this.#probeMs] = [now, Math.min(3 * this.#probeMs, lastProbeMs)];
    }
    this.#unanswered?.push({ addr, at: now });
    return true;
  }

  failed(addr: string, now = performance.now()): void {
    this.#failedAt.set(addr, now);
  }

  opened(addr: string, closed: Promise<void>): void {
    if (this.#failedAt.has(addr)) this.#failedAt.clear(); // the others may be back too
    if (this.#probeMs > firstProbeMs) for (const lost of this.#unanswered ?? []) this.#failedAt.delete(lost.addr);
    this.#unanswered = [];
    this.#open++;
    this.#probeMs = firstProbeMs;
    void closed.then(() => this.#open--);
  }
}
