/** One HTTP request whose response is limited in size while it is read. */

import { TICKETS_HEADER } from "../protocol/datagrams.js";
import type { GatewayRequest, GatewayResponse } from "./exchange.js";
import { NO_BYTES, joinBytes } from "../protocol/framing.js";
import { MAX_RESPONSE_BYTES } from "../protocol/messages.js";

// React Native on Android refuses a body without a type. This one needs no preflight in a browser.
const CONTENT_TYPE = "text/plain";
const MAX_CLOSE_DELAY_MS = 250;

const createSizeError = () => new RangeError(`the response exceeds ${MAX_RESPONSE_BYTES} bytes`);
const createAbortError = () => new Error("the request was aborted");

const describeRequest = ({
  body,
  download,
}: GatewayRequest): { method: string; headers: Record<string, string>; body?: typeof body } =>
  download
    ? { method: "GET", headers: download.offset ? { Range: `bytes=${download.offset}-` } : {} }
    : { method: "POST", headers: { "Content-Type": CONTENT_TYPE }, body };

/** Return the part of the response's body that `chunk` becomes. */
const deliverChunk = ({ download }: GatewayRequest, status: number, chunk: Uint8Array) =>
  download ? (download.onChunk(status, chunk), NO_BYTES) : chunk;

/** A download may come from a CDN, which must not choose the key of a sync. */
const filterTickets = ({ download }: GatewayRequest, status: number, header: string | null) =>
  status === 200 && !download ? header : null;

/** Return undefined as soon as the body, after any content decoding, is known to exceed the limit. */
async function readBody(response: Response, request: GatewayRequest): Promise<Uint8Array | undefined> {
  const { signal, onProgress } = request;
  const reader = response.body?.getReader?.();
  // After a garbage collection, Node's fetch no longer passes an abort on to the body.
  if (reader) signal.addEventListener("abort", () => reader.cancel().catch(() => {}));
  if (Number(response.headers.get("content-length")) > MAX_RESPONSE_BYTES) return undefined;
  if (!reader) {
    const buffer = await response.arrayBuffer();
    return buffer.byteLength > MAX_RESPONSE_BYTES
      ? undefined
      : deliverChunk(request, response.status, new Uint8Array(buffer));
  }
  const chunks = [];
  for (let size = 0; ;) {
    const { value: chunk } = await reader.read();
    if (signal.aborted) throw createAbortError();
    if (!chunk) return joinBytes(chunks);
    if (size + chunk.length > MAX_RESPONSE_BYTES) return undefined;
    chunks.push(deliverChunk(request, response.status, chunk));
    size += chunk.length;
    onProgress();
  }
}

async function sendWithFetch(request: GatewayRequest, fetchResponse: typeof fetch): Promise<GatewayResponse> {
  const response = await fetchResponse(request.url, {
    ...describeRequest(request),
    signal: request.signal,
    credentials: "omit",
    referrerPolicy: "no-referrer",
    redirect: "error",
  });
  request.onProgress();
  const body = await readBody(response, request);
  if (body)
    return {
      status: response.status,
      body,
      ticketsHeader: filterTickets(request, response.status, response.headers.get(TICKETS_HEADER)),
    };
  // An immediate close would tell the server whether this thread was busy with an event.
  await new Promise((resolve) => setTimeout(resolve, MAX_CLOSE_DELAY_MS * Math.random()));
  throw createSizeError();
}

function sendWithXhr(request: GatewayRequest): Promise<GatewayResponse> {
  const [{ url, signal, onProgress }, { method, headers, body }] = [request, describeRequest(request)];
  return new Promise((resolve, reject) => {
    const xhr = new XMLHttpRequest();
    const abort = (error: Error) => (reject(error), xhr.abort());
    xhr.open(method, url);
    xhr.responseType = "arraybuffer";
    xhr.withCredentials = false;
    for (const [name, value] of Object.entries(headers)) xhr.setRequestHeader(name, value);
    xhr.setRequestHeader("Accept-Encoding", "identity"); // OkHttp then inflates nothing, so `loaded` is the size.
    xhr.onreadystatechange = () => xhr.readyState === xhr.HEADERS_RECEIVED && onProgress();
    xhr.onprogress = ({ loaded, total }) =>
      Math.max(loaded, total) > MAX_RESPONSE_BYTES ? abort(createSizeError()) : onProgress();
    xhr.onerror = xhr.ontimeout = () => reject(new TypeError("network request failed"));
    const readResponse = async () => {
      const content = new Uint8Array(xhr.response);
      if (content.length > MAX_RESPONSE_BYTES) throw createSizeError();
      return {
        status: xhr.status,
        body: deliverChunk(request, xhr.status, content),
        ticketsHeader: filterTickets(request, xhr.status, xhr.getResponseHeader(TICKETS_HEADER)),
      };
    };
    xhr.onload = () => resolve(readResponse());
    signal.addEventListener("abort", () => abort(createAbortError()));
    xhr.send(body);
  });
}

/** React Native's `fetch` is a polyfill that buffers any response whole, so its XMLHttpRequest is used directly. */
export const sendHttpRequest = (request: GatewayRequest, fetchResponse: typeof fetch) =>
  "polyfill" in fetchResponse && typeof XMLHttpRequest === "function"
    ? sendWithXhr(request)
    : sendWithFetch(request, fetchResponse);
