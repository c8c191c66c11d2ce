/** One attempt over HTTPS, a WebSocket or datagrams. It has no timeout: the caller aborts it. */

import { sendHttpRequest } from "./connection.js";
import type { DatagramCrypto } from "../protocol/datagrams.js";
import type { GatewayRequest, GatewayResponse } from "./exchange.js";
import { NO_BYTES, joinBytes } from "../protocol/framing.js";
import { parseEndpoint } from "./gateways.js";
import { SessionSocket } from "./websocket.js";

/** A UDP socket with its own source port, connected to one gateway. */
export interface DatagramSocket {
  /** It may be called at once, so it must queue `datagram` until the host name is resolved. */
  send(datagram: Uint8Array): void;
  close(): void;
}

/** What a platform supplies so that the SDK can use datagrams. */
export interface DatagramPlatform extends DatagramCrypto {
  openSocket(
    host: string,
    port: number,
    onDatagram: (datagram: Uint8Array) => void,
    onError: (error: unknown) => void,
  ): DatagramSocket;
  /** Return any text that differs between networks, such as the local IP address. It stays on the device. */
  getNetworkName(): string;
}

export class Transport {
  private readonly sockets = new WeakMap<GatewayRequest, DatagramSocket>();
  private sessionSocket?: SessionSocket;

  constructor(
    private readonly fetchResponse: typeof fetch,
    private usesWebSocket: boolean,
    readonly platform?: DatagramPlatform,
  ) {}

  /** The caller aborts `request.signal` after the response too, which closes its socket. */
  send(request: GatewayRequest): Promise<GatewayResponse> {
    const { datagram: attempt, signal } = request;
    if (!attempt)
      return (
        this.acquireSessionSocket(request)?.send(request) ?? sendHttpRequest(request, this.fetchResponse)
      );
    return new Promise((resolve, reject) => {
      const handleDatagram = (datagram: Uint8Array) => {
        try {
          const result = !signal.aborted && attempt.receiveDatagram(datagram);
          if (result === true) request.onProgress();
          else if (result) resolve(result);
        } catch (error) {
          reject(error);
        }
      };
      const { host, port } = parseEndpoint(request.url)!;
      const socket = this.platform!.openSocket(host, port, handleDatagram, reject);
      signal.addEventListener("abort", () => socket.close());
      this.sockets.set(request, socket);
      this.retransmit(request);
    });
  }

  /** Return the body of a GET of `url`, of at most MAX_RESPONSE_BYTES. */
  async download(url: string, signal: AbortSignal): Promise<Uint8Array> {
    const chunks: Uint8Array[] = [];
    const download = { offset: 0, onChunk: (_: number, chunk: Uint8Array) => chunks.push(chunk) };
    const { status } = await this.send({ url, body: NO_BYTES, download, signal, onProgress() {} });
    if (status !== 200) throw new Error(`GET ${url} returned status ${status}`);
    return joinBytes(chunks);
  }

  /** Send the next datagram of `request`, from the same socket. */
  retransmit(request: GatewayRequest): void {
    this.sockets.get(request)?.send(request.datagram!.createDatagram());
  }

  closeIdleConnection(): void {
    this.sessionSocket?.close();
    this.sessionSocket = undefined;
  }

  /** After a failure, such as at a proxy or a gateway of 0.2.0, requests use POST until `closeIdleConnection`. */
  private acquireSessionSocket({ session, download }: GatewayRequest): SessionSocket | undefined {
    const current = this.sessionSocket;
    if (!session || download || !this.usesWebSocket || current?.hasFailed) return undefined;
    if (current?.gatewayUrl === session.gatewayUrl && !current.isClosed) return current;
    this.closeIdleConnection();
    try {
      if (session.mayConnect) this.sessionSocket = new SessionSocket(session.gatewayUrl);
    } catch {
      this.usesWebSocket = false; // The page's content security policy forbids it.
    }
    return this.sessionSocket;
  }
}
