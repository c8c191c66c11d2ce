/** The entry point of the script that the Kotlin and Swift hosts run. It defines `callCore`. */

import "./globals.js";
import { HostApp, emitEvent } from "./app.js";
import { type HostValue, deliverMessage, getBuffer } from "./host.js";

export let app: HostApp;

/** These need no open device. A test's script adds its own. */
export const functions: Record<string, (...values: any[]) => unknown> = {
  open: async (options, state) => void (app = await HostApp.open(options, state)),
};

function invokeMethod(name: string, values: unknown[]): unknown {
  const receiver: any = name in functions ? functions : name in app ? app : app.device;
  return receiver[name](...values);
}

/** Nothing waits for the call 0, so its failure becomes an event. */
async function answerCall(callId: number, name: string, valueJson: string): Promise<void> {
  try {
    const result = await invokeMethod(name, JSON.parse(valueJson));
    if (callId)
      callHost(
        "resolveCall",
        callId,
        result instanceof Uint8Array ? getBuffer(result) : JSON.stringify(result ?? null),
      );
  } catch (error) {
    if (callId) callHost("rejectCall", callId, String(error));
    else emitEvent({ type: "error", error });
  }
}

function callCore(id: number, kind: string, ...values: HostValue[]): void {
  try {
    if (kind === "invoke") void answerCall(id, values[0] as string, values[1] as string);
    else deliverMessage(id, kind, values);
  } catch (error) {
    emitEvent({ type: "error", error });
  }
}

Object.assign(globalThis, { callCore });
