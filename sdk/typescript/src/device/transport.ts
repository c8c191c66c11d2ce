/** One attempt over HTTPS or datagrams. It has no timeout: the caller aborts it. */

import { sendPost } from "./connection.js";
import type { DatagramCrypto } from "../protocol/datagrams.js";
import type { GatewayRequest, GatewayResponse } from "./exchange.js";
import { parseEndpoint } from "./gateways.js";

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

  constructor(
    private readonly fetchResponse: typeof fetch,
    readonly platform?: DatagramPlatform,
  ) {}

  /** The caller aborts `request.signal` after the response too, which closes its socket. */
  send(request: GatewayRequest): Promise<GatewayResponse> {
    const { datagram: attempt, signal } = request;
    if (!attempt) return sendPost(request, this.fetchResponse);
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

  /** Send the next datagram of `request`, from the same socket. */
  retransmit(request: GatewayRequest): void {
    this.sockets.get(request)?.send(request.datagram!.createDatagram());
  }
}
