/** One POST whose response is limited in size while it is read. */

import { TICKETS_HEADER } from "../protocol/datagrams.js";
import type { GatewayRequest, GatewayResponse } from "./exchange.js";
import { MAX_RESPONSE_BYTES } from "../protocol/messages.js";

// React Native on Android refuses a body without a type. This one needs no preflight in a browser.
const CONTENT_TYPE = "text/plain";
const MAX_CLOSE_DELAY_MS = 250;

const createSizeError = () => new RangeError(`the response exceeds ${MAX_RESPONSE_BYTES} bytes`);
const createAbortError = () => new Error("the request was aborted");

/** Return undefined as soon as the body, after any content decoding, is known to exceed the limit. */
async function readBody(
  response: Response,
  { signal, onProgress }: GatewayRequest,
): Promise<Uint8Array | undefined> {
  const reader = response.body?.getReader?.();
  // After a garbage collection, Node's fetch no longer passes an abort on to the body.
  if (reader) signal.addEventListener("abort", () => reader.cancel().catch(() => {}));
  if (Number(response.headers.get("content-length")) > MAX_RESPONSE_BYTES) return undefined;
  if (!reader) {
    const buffer = await response.arrayBuffer();
    return buffer.byteLength > MAX_RESPONSE_BYTES ? undefined : new Uint8Array(buffer);
  }
  const buffer = new Uint8Array(MAX_RESPONSE_BYTES);
  for (let size = 0; ;) {
    const { value: chunk } = await reader.read();
    if (signal.aborted) throw createAbortError();
    if (!chunk) return buffer.slice(0, size);
    if (size + chunk.length > MAX_RESPONSE_BYTES) return undefined;
    buffer.set(chunk, size);
    size += chunk.length;
    onProgress();
  }
}

async function postWithFetch(request: GatewayRequest, fetchResponse: typeof fetch): Promise<GatewayResponse> {
  const response = await fetchResponse(request.url, {
    method: "POST",
    headers: { "Content-Type": CONTENT_TYPE },
    body: request.body,
    signal: request.signal,
    credentials: "omit",
    referrerPolicy: "no-referrer",
    redirect: "error",
  });
  request.onProgress();
  const body = await readBody(response, request);
  if (body) return { status: response.status, body, ticketsHeader: response.headers.get(TICKETS_HEADER) };
  // An immediate close would tell the server whether this thread was busy with an event.
  await new Promise((resolve) => setTimeout(resolve, MAX_CLOSE_DELAY_MS * Math.random()));
  throw createSizeError();
}

function postWithXhr({ url, body, signal, onProgress }: GatewayRequest): Promise<GatewayResponse> {
  return new Promise((resolve, reject) => {
    const xhr = new XMLHttpRequest();
    const abort = (error: Error) => (reject(error), xhr.abort());
    xhr.open("POST", url);
    xhr.responseType = "arraybuffer";
    xhr.withCredentials = false;
    xhr.setRequestHeader("Content-Type", CONTENT_TYPE);
    xhr.setRequestHeader("Accept-Encoding", "identity"); // OkHttp then inflates nothing, so `loaded` is the size.
    xhr.onreadystatechange = () => xhr.readyState === xhr.HEADERS_RECEIVED && onProgress();
    xhr.onprogress = ({ loaded, total }) =>
      Math.max(loaded, total) > MAX_RESPONSE_BYTES ? abort(createSizeError()) : onProgress();
    xhr.onerror = xhr.ontimeout = () => reject(new TypeError("network request failed"));
    xhr.onload = () => {
      const content = new Uint8Array(xhr.response);
      if (content.length > MAX_RESPONSE_BYTES) reject(createSizeError());
      else
        resolve({ status: xhr.status, body: content, ticketsHeader: xhr.getResponseHeader(TICKETS_HEADER) });
    };
    signal.addEventListener("abort", () => abort(createAbortError()));
    xhr.send(body);
  });
}

/** React Native's `fetch` is a polyfill that buffers any response whole, so its XMLHttpRequest is used directly. */
export const sendPost = (request: GatewayRequest, fetchResponse: typeof fetch) =>
  "polyfill" in fetchResponse && typeof XMLHttpRequest === "function"
    ? postWithXhr(request)
    : postWithFetch(request, fetchResponse);
