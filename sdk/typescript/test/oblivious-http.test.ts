import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { expect, onTestFinished, test, vi } from "vitest";
import { createImageGateway, createPhotoLoader } from "../examples/oblivious-http.js";
import { phone } from "./phone.js";

async function serveRequests(handleRequest: (request: Request) => Promise<Response>) {
  const server = createServer(async (incoming, outgoing) => {
    const { method, url, headers } = incoming;
    const body = method === "POST" ? new Uint8Array(await buffer(incoming)) : undefined;
    const init = { method, body, headers: { "content-type": headers["content-type"] ?? "" } };
    const response = await handleRequest(new Request(`http://${headers.host}${url}`, init));
    outgoing.writeHead(response.status, { "content-type": response.headers.get("content-type") ?? "" });
    outgoing.end(Buffer.from(await response.arrayBuffer()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const stop = () => void server.close().closeAllConnections();
  onTestFinished(stop);
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, stop };
}

test("photos load through a relay that learns neither their URLs nor their sizes, until it fails", async () => {
  await phone.restart(true, { imagePolicy: { hasAnonymousPath: true } });
  await phone.runSession();
  vi.useRealTimers();
  const host = await serveRequests(async ({ url }) =>
    url.endsWith("/moved")
      ? new Response(null, { status: 301 })
      : new Response("x".repeat(Number(url.split("-").at(-1)))),
  );
  const secretSeed = crypto.getRandomValues(new Uint8Array(32));
  const { publicKey } = await createImageGateway(host.url, secretSeed);
  const { handleRequest } = await createImageGateway(host.url, secretSeed); // As after a restart.
  const gateway = await serveRequests(handleRequest);
  const observations: { text: string; responseSize: number }[] = [];
  const relay = await serveRequests(async (request) => {
    const body = await request.arrayBuffer();
    const response = await fetch(gateway.url, { method: "POST", headers: request.headers, body });
    const responseSize = (await response.clone().blob()).size;
    observations.push({ text: Buffer.from(body).toString("latin1"), responseSize });
    return response;
  });
  const loadPhoto = createPhotoLoader(phone.device, relay.url, publicKey);

  expect((await loadPhoto(`${host.url}/rain-jacket-3000`))?.size).toBe(3000);
  expect((await loadPhoto(`${host.url}/hat-15000`))?.size).toBe(15000);
  expect(observations[0].text).not.toContain("jacket");
  expect(new Set(observations.map(({ text, responseSize }) => `${text.length} ${responseSize}`)).size).toBe(
    1,
  );
  expect(await loadPhoto(`${relay.url}/other-1`)).toBeUndefined();
  expect(await loadPhoto(`${host.url}/moved`)).toBeUndefined();
  expect(observations).toHaveLength(4);
  expect(phone.device.getNextTiles(1)[0].canShowImage).toBe(true);

  relay.stop();
  expect(await loadPhoto(`${host.url}/hat-15000`)).toBeUndefined();
  expect(phone.device.getNextTiles(1)[0].canShowImage).toBe(false);
});
