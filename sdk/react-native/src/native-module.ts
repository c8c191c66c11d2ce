import { requireOptionalNativeModule } from "expo";

export interface SplitRankModule {
  getNoBackupDirectory(): string; // A file URL.
  isNetworkMetered(): boolean; // Also true for a hotspot, and in iOS's Low Data Mode.
  getUptime?(): number; // Seconds, including sleep. A binary of release 0.3.0 lacks it.
  getBootId?(): string; // Empty if the system withholds it. A binary up to release 0.4.0 lacks it.
  sleep?(delayMs: number): Promise<void>; // Only on Android, where JavaScript's timers stop in the background.
  // AES-128-GCM. `decrypt` returns null for a wrong tag. A binary up to release 0.4.0 lacks both.
  encrypt?(key: Uint8Array, nonce: Uint8Array, plaintext: Uint8Array, associatedData: Uint8Array): Uint8Array;
  decrypt?(
    key: Uint8Array,
    nonce: Uint8Array,
    ciphertext: Uint8Array,
    associatedData: Uint8Array,
  ): Uint8Array | null;
  openSocket(socketId: number, host: string, port: number): void;
  sendDatagram(socketId: number, datagram: Uint8Array): void; // Queued until the host name is resolved.
  closeSocket(socketId: number): void;
  addListener(
    name: "onSocketEvent",
    listener: (event: { socketId: number; datagram?: Uint8Array; error?: string }) => void,
  ): { remove(): void };
}

/** Null in an app built without it, such as Expo Go. */
export const nativeModule = requireOptionalNativeModule<SplitRankModule>("SplitRank");
