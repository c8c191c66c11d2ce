/** One session's WebSocket, which stays open on platforms that close idle HTTP connections. */

import type { GatewayRequest, GatewayResponse } from "./exchange.js";
import { joinBytes } from "../protocol/framing.js";
import { MAX_RESPONSE_BYTES, UPLOADS_PATH } from "../protocol/messages.js";

const SESSION_PATH = "/v2/session";

export class SessionSocket {
  isClosed = false;
  hasFailed = false; // It closed with a request unanswered.
  private readonly socket: WebSocket;
  private readonly pending: { resolve(response: GatewayResponse): void; reject(error: Error): void }[] = [];

  constructor(readonly gatewayUrl: string) {
    this.socket = new WebSocket(gatewayUrl.replace(/^http/, "ws") + SESSION_PATH);
    this.socket.binaryType = "arraybuffer";
    this.socket.onclose = this.socket.onerror = () => this.close();
    this.socket.onmessage = ({ data }) => {
      if (!(data.byteLength <= MAX_RESPONSE_BYTES)) return; // The request then times out.
      const message = new Uint8Array(data);
      const status = Number(String.fromCharCode(...message.subarray(0, 3)));
      this.pending.shift()?.resolve({ status, body: message.slice(3) });
    };
  }

  /** Responses arrive in order, so aborting an unanswered request closes the socket. */
  send({ url, body, signal, onProgress }: GatewayRequest): Promise<GatewayResponse> {
    const { socket, pending } = this;
    const message = joinBytes([Uint8Array.of(Number(url.endsWith(UPLOADS_PATH))), body]);
    return new Promise((resolve, reject) => {
      const entry = { resolve, reject };
      pending.push(entry);
      signal.addEventListener("abort", () => pending.includes(entry) && this.close());
      if (socket.readyState === socket.OPEN) socket.send(message);
      else socket.addEventListener("open", () => (socket.send(message), onProgress()));
    });
  }

  close(): void {
    if (this.isClosed) return;
    [this.isClosed, this.hasFailed] = [true, this.pending.length > 0];
    this.socket.close();
    for (const { reject } of this.pending.splice(0)) reject(new Error("the WebSocket closed"));
  }
}
