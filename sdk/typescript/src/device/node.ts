/** Datagrams in Node.js. It imports no module, so that bundlers for other platforms need no configuration. */

import { TAG_SIZE } from "../protocol/datagrams.js";
import { joinBytes } from "../protocol/framing.js";
import type { DatagramPlatform } from "./transport.js";

const MAX_FAILURE_COUNT = 64;

/** Return undefined on any other platform. */
export function createNodePlatform(): DatagramPlatform | undefined {
  const { process } = globalThis as { process?: { getBuiltinModule?(name: string): any } };
  const [crypto, dgram, dns, os] = ["crypto", "dgram", "dns/promises", "os"].map((name) =>
    process?.getBuiltinModule?.(name),
  );
  if (!dgram) return undefined;
  let failedAddresses: string[] = []; // Oldest first. They follow a host's other addresses.
  const getRank = ({ address }: { address: string }) => failedAddresses.indexOf(address);
  return {
    drawBytes: crypto.randomBytes,
    encrypt(key, nonce, plaintext, associatedData) {
      const cipher = crypto.createCipheriv("aes-128-gcm", key, nonce).setAAD(associatedData);
      return joinBytes([cipher.update(plaintext), cipher.final(), cipher.getAuthTag()]);
    },
    decrypt(key, nonce, ciphertext, associatedData) {
      const decipher = crypto.createDecipheriv("aes-128-gcm", key, nonce).setAAD(associatedData);
      decipher.setAuthTag(ciphertext.subarray(-TAG_SIZE));
      try {
        return joinBytes([decipher.update(ciphertext.subarray(0, -TAG_SIZE)), decipher.final()]);
      } catch {
        return undefined;
      }
    },
    getNetworkName: () =>
      Object.values<{ address: string }[]>(os.networkInterfaces())
        .flatMap((entries) => entries[0].address)
        .join(),
    openSocket(host, port, onDatagram, onError) {
      const controller = new AbortController();
      let unansweredAddress: string | undefined;
      const connecting: Promise<any> = dns.lookup(host, { all: true }).then((entries: any[]) => {
        controller.signal.throwIfAborted();
        const [{ address, family }] = entries.sort((first, second) => getRank(first) - getRank(second));
        unansweredAddress = address;
        const socket = dgram.createSocket({ type: `udp${family}`, signal: controller.signal });
        socket.on(
          "message",
          (datagram: Uint8Array) => ((unansweredAddress = undefined), onDatagram(datagram)),
        );
        return new Promise((resolve) =>
          socket
            .on("error", onError)
            .on("connect", () => resolve(socket))
            .connect(port, address),
        );
      });
      return {
        send: (datagram) => void connecting.then((socket) => socket.send(datagram)).catch(onError),
        close() {
          controller.abort();
          if (!unansweredAddress) return;
          const others = failedAddresses.filter((address) => address !== unansweredAddress);
          failedAddresses = [...others, unansweredAddress].slice(-MAX_FAILURE_COUNT);
        },
      };
    },
  };
}
