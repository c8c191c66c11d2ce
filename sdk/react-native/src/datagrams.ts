/** UDP sockets and AES-GCM. The SDK needs a synchronous cipher, and that of expo-crypto is asynchronous. */

import { gcm } from "@noble/ciphers/aes.js";
import type { DatagramPlatform } from "@splitrank/device";
import type { SplitRankModule } from "./native-module";

let nextSocketId = 0;

export const createDatagramPlatform = (
  native: SplitRankModule,
  sources: Pick<DatagramPlatform, "drawBytes" | "getNetworkName">,
): DatagramPlatform => ({
  ...sources,
  encrypt: (key, nonce, plaintext, associatedData) => gcm(key, nonce, associatedData).encrypt(plaintext),
  decrypt(key, nonce, ciphertext, associatedData) {
    try {
      return gcm(key, nonce, associatedData).decrypt(ciphertext);
    } catch {
      return undefined;
    }
  },
  openSocket(host, port, onDatagram, onError) {
    const socketId = nextSocketId++;
    native.openSocket(socketId, host, port);
    const subscription = native.addListener("onSocketEvent", (event) => {
      if (event.socketId !== socketId) return;
      if (event.datagram) onDatagram(event.datagram);
      else onError(new Error(event.error));
    });
    return {
      send: (datagram) => native.sendDatagram(socketId, datagram),
      close() {
        subscription.remove();
        native.closeSocket(socketId);
      },
    };
  },
});
