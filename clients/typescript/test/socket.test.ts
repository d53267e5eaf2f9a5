import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { NodeSocket } from "../dist/node-socket.js";

test("a door can neither inflate a message nor keep Node from ending", async (t) => {
  const door = new WebSocketServer({ host: "127.0.0.1", port: 0, perMessageDeflate: true });
  door.on("connection", (socket, { url }) => {
    t.after(() => socket.terminate());
    if (url === "/large") socket.send(new Uint8Array(13 << 20));
    socket.pause();
  });
  t.after(() => door.close());
  await once(door, "listening");
  const url = `ws://127.0.0.1:${(door.address() as AddressInfo).port}`;
  await assert.rejects(once(new NodeSocket(`${url}/large`), "message"), /Max payload/);

  const socket = new NodeSocket(url);
  await once(socket, "open");
  assert.equal(socket.extensions, "");
  socket.close();
  await once(socket, "close", { signal: AbortSignal.timeout(20_000) });
});
