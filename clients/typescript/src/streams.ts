// One stream to one door, in each of the two ways.
import { Rests } from "./rests.js";

/** What a stream tells its owner: bytes, that it has room again, or that it is over. */
export type Hear = (event: Uint8Array | "drained" | "ended") => void;

export interface Stream {
  /** Reports whether there is room for more. If not, "drained" follows. */
  send(bytes: Uint8Array): boolean;
  /** Nothing is heard after it. */
  close(): void;
}

/** Past this, messages wait in the Go client, which drops those that nobody wants any more. */
const maxUnsentBytes = 2 << 20;
/** A WebSocket does not say when it has room. */
const drainPollMs = 20;

/** All of a page's clients share it. */
const rests = new Rests();

export function overSocket(socket: WebSocket, hear: Hear): Stream {
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => hear(data instanceof ArrayBuffer ? new Uint8Array(data) : "ended");
  socket.onclose = socket.onerror = () => hear("ended");
  const hasRoom = (): boolean => {
    const room = socket.bufferedAmount < maxUnsentBytes || socket.readyState !== socket.OPEN;
    if (!room) setTimeout(poll, drainPollMs);
    return room;
  };
  const poll = () => {
    if (hasRoom()) hear("drained");
  };
  return {
    send(bytes) {
      socket.send(bytes);
      return hasRoom();
    },
    close: () => socket.close(),
  };
}

export function overTransport(url: string, hashes: Uint8Array<ArrayBuffer>[], hear: Hear): Stream {
  const { host } = new URL(url);
  if (!rests.mayCall(host)) throw new Error(`${host} has failed lately`);
  const session = new WebTransport(url, { serverCertificateHashes: hashes.map((value) => ({ algorithm: "sha-256", value })) });
  const end = () => hear("ended");
  let writer: WritableStreamDefaultWriter<Uint8Array> | undefined;
  let unsentBytes = 0;
  const readAll = async () => {
    await session.ready;
    const { value: stream } = await (session.incomingBidirectionalStreams as ReadableStream<ReadableWritablePair<Uint8Array, Uint8Array>>).getReader().read();
    if (!stream) return;
    writer = stream.writable.getWriter();
    const reader = stream.readable.getReader();
    for (let next; !(next = await reader.read()).done; ) hear(next.value);
  };
  const closed = session.closed.then(end, end);
  session.ready.then(() => rests.opened(host, closed), () => rests.failed(host));
  readAll().then(end, end);
  return {
    send(bytes) {
      const room = (unsentBytes += bytes.length) < maxUnsentBytes;
      writer?.write(bytes).then(() => {
        unsentBytes -= bytes.length;
        if (!room) hear("drained");
      }, end);
      return room;
    },
    close: () => void session.ready.then(() => session.close(), end), // a handshake that is cut short counts as failed
  };
}
