/** The boundary to a Kotlin or Swift host. docs/contributor/native-hosts.md lists the operations. */

export type HostValue = string | number | ArrayBuffer | undefined;
export type Receiver = (kind: string, ...values: any[]) => void;

declare global {
  function callHost(operation: string, ...values: HostValue[]): HostValue;
  function getMonotonicMs(): number;
}

const receivers = new Map<number, Receiver>();
let lastReceiverId = 0;

/** Return the identifier under which the host reaches `receiver`. */
export function addReceiver(receiver: Receiver): number {
  receivers.set(++lastReceiverId, receiver);
  return lastReceiverId;
}

export function deliverMessage(id: number, kind: string, values: HostValue[]): void {
  const receiver = receivers.get(id);
  if (kind === "done" || kind === "error") receivers.delete(id);
  receiver?.(kind, ...values);
}

/** Stop the operation `id`, without any further message. */
export function cancelOperation(id: number): void {
  if (receivers.delete(id)) callHost("cancel", id);
}

/** Start `operation`, and resolve to the values of its message "done". */
export const runOperation = <T extends HostValue>(operation: string, ...values: HostValue[]) =>
  new Promise<T[]>((resolve, reject) => {
    const id = addReceiver((kind, ...results) =>
      kind === "done" ? resolve(results) : reject(new Error(results[0])),
    );
    callHost(operation, id, ...values);
  });

/** The host copies a whole buffer during the call. */
export const getBuffer = (bytes: Uint8Array) =>
  (bytes.length === bytes.buffer.byteLength ? bytes : bytes.slice()).buffer as ArrayBuffer;

export function callForBytes(operation: string, ...values: HostValue[]): Uint8Array | undefined {
  const result = callHost(operation, ...values);
  return result === undefined ? undefined : new Uint8Array(result as ArrayBuffer);
}

export function getRandomValues<T extends Uint32Array>(array: T): T {
  new Uint8Array(array.buffer, array.byteOffset).set(callForBytes("drawBytes", array.byteLength)!);
  return array;
}
