/** The part of `fetch` that the SDK uses. The body streams, so the SDK's size limit applies during a download. */

import { MAX_RESPONSE_BYTES } from "../src/protocol/messages.js";
import { addReceiver, cancelOperation, getBuffer } from "./host.js";

interface FetchOptions {
  method: string;
  headers: Record<string, string>;
  body?: Uint8Array;
  redirect: RequestRedirect;
  signal: AbortSignal;
}

class BodyReader {
  private readonly chunks: Uint8Array[] = [];
  private end?: { error?: Error };
  private resumeReading?: () => void;

  constructor(readonly cancel: () => Promise<void>) {}

  async read(): Promise<{ value?: Uint8Array }> {
    if (this.chunks.length === 0 && !this.end)
      await new Promise<void>((resume) => (this.resumeReading = resume));
    if (this.chunks.length === 0 && this.end?.error) throw this.end.error;
    return { value: this.chunks.shift() };
  }

  addChunk(chunk: Uint8Array): void {
    this.chunks.push(chunk);
    this.resumeReading?.();
  }

  finish(error?: Error): void {
    this.end ??= { error };
    this.resumeReading?.();
  }
}

export function fetch(url: string, { method, headers, body, redirect, signal }: FetchOptions) {
  return new Promise((resolve, reject) => {
    const failRequest = (message: string) => {
      const error = new TypeError(message);
      cancelOperation(id);
      reader.finish(error);
      reject(error);
    };
    const abortRequest = async () => failRequest("the request was aborted");
    const reader = new BodyReader(abortRequest);
    const id = addReceiver((kind, value, headerJson) => {
      if (kind === "chunk") return reader.addChunk(new Uint8Array(value));
      if (kind === "done") return reader.finish();
      if (kind === "error") return failRequest(value);
      const responseHeaders = new Map(Object.entries(JSON.parse(headerJson)));
      resolve({
        status: value,
        headers: { get: (name: string) => responseHeaders.get(name) ?? null },
        body: { getReader: () => reader },
      });
    });
    signal.addEventListener("abort", abortRequest);
    // Without a content coding, the bytes that the SDK counts are those on the wire.
    const headerJson = JSON.stringify({ ...headers, "Accept-Encoding": "identity" });
    const [content, followsRedirects] = [body && getBuffer(body), Number(redirect === "follow")];
    // A host does not wait for the reader, so it applies the size limit too.
    callHost("fetch", id, url, method, headerJson, content, followsRedirects, MAX_RESPONSE_BYTES);
  });
}
