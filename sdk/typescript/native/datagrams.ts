/** A host's UDP sockets and AES-GCM. */

import type { DatagramPlatform } from "../src/device/transport.js";
import { addReceiver, callForBytes, cancelOperation, getBuffer } from "./host.js";

export const createDatagramPlatform = (getNetworkName: () => string): DatagramPlatform => ({
  getNetworkName,
  drawBytes: (count) => callForBytes("drawBytes", count)!,
  encrypt: (...values) => callForBytes("encrypt", ...values.map(getBuffer))!,
  decrypt: (...values) => callForBytes("decrypt", ...values.map(getBuffer)),
  openSocket(host, port, onDatagram, onError) {
    const id = addReceiver((kind, value) =>
      kind === "datagram" ? onDatagram(new Uint8Array(value)) : onError(new Error(value)),
    );
    callHost("openSocket", id, host, port);
    return {
      send: (datagram) => void callHost("sendDatagram", id, getBuffer(datagram)),
      close: () => cancelOperation(id),
    };
  },
});
