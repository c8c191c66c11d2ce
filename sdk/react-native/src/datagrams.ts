/** UDP sockets and AES-GCM. The SDK needs a synchronous cipher, and that of expo-crypto is asynchronous. */

import type { DatagramPlatform } from "@splitrank/device";
import type { SplitRankModule } from "./native-module";

let nextSocketId = 0;

export const createDatagramPlatform = (
  native: SplitRankModule,
  sources: Pick<DatagramPlatform, "drawBytes" | "getNetworkName">,
): DatagramPlatform => ({
  ...sources,
  encrypt: (...values) => native.encrypt!(...values),
  decrypt: (...values) => native.decrypt!(...values) ?? undefined,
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
