import { createSocket } from "node:dgram";
import dns from "node:dns/promises";
import { expect, test, vi } from "vitest";
import { createNodePlatform } from "../src/device/node.js";
import type { DatagramSocket } from "../src/device/transport.js";

test("a socket without an answer makes the next one use another address", async () => {
  const addresses = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  vi.spyOn(dns, "lookup").mockImplementation((async (_: string, options?: { all: boolean }) =>
    options?.all ? addresses : addresses[0]) as never);
  const [dead, working] = addresses.map(() => createSocket("udp4"));
  await new Promise<void>((resolve) => working.bind(0, "127.0.0.1", resolve));
  const { port } = working.address();
  await new Promise<void>((resolve) => dead.bind(port, "127.0.0.2", resolve));
  working.on("message", (datagram, sender) => working.send(datagram, sender.port, sender.address));
  const platform = createNodePlatform()!;
  const results = [];
  for (let index = 0; index < 3; index++) {
    let socket!: DatagramSocket;
    const result = new Promise((resolve, reject) => {
      dead.removeAllListeners("message").on("message", () => resolve("dropped"));
      socket = platform.openSocket("gateway.test", port, () => resolve("answered"), reject);
    });
    socket.send(new Uint8Array(1));
    results.push(await result);
    socket.close();
  }
  for (const socket of [dead, working]) socket.close();
  expect(results).toEqual(["dropped", "answered", "answered"]);
});
