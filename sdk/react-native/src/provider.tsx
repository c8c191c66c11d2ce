import { type Device, type DeviceEvent, ProtocolError, type RelatedItem } from "@splitrank/device";
import {
  type ReactNode,
  createContext,
  use,
  useCallback,
  useEffect,
  useEffectEvent,
  useLayoutEffect,
  useRef,
  useState,
} from "react";
import { Runtime, type RuntimeOptions } from "./runtime";

export type ProviderProps = RuntimeOptions & { children: ReactNode };

const OPEN_RETRY_DELAY_MS = 5000;

const RuntimeContext = createContext<Runtime | undefined | null>(null);
const ResetContext = createContext<() => Promise<void>>(undefined!);

/**
 * Put it above the navigator, because unmounting it ends the session.
 * Only `token`, `hasConsent` and `onEvent` may change, and `fetchPersonalSlate` if it was passed.
 */
export function SplitRankProvider({ children, ...options }: ProviderProps) {
  const { token, hasConsent = false } = options;
  const [runtime, setRuntime] = useState<Runtime>();
  const [failureCount, setFailureCount] = useState(0);
  const onEvent = useEffectEvent((event: DeviceEvent) => options.onEvent?.(event));
  const fetchPersonalSlate = useEffectEvent((cursor: string) => options.fetchPersonalSlate!(cursor));
  const deviceRef = useRef<Device>(undefined);
  const deferredCalls = useRef<((device: Device) => Promise<void>)[]>([]);
  /** Run `call` now, or in order with the other calls once the device is open. */
  const callDevice = async (call: (device: Device) => Promise<void>) =>
    deviceRef.current
      ? call(deviceRef.current)
      : new Promise<void>((resolve, reject) =>
          deferredCalls.current.push((device) => call(device).then(resolve, reject)),
        );
  const runDeferredCalls = ({ device }: Runtime) =>
    Promise.all(deferredCalls.current.splice(0).map((call) => call(device)));
  /** An invalid prop is thrown to the error boundary. A storage failure leaves the app running. */
  function handleError(error: unknown): void {
    if (![TypeError, RangeError, ProtocolError].some((type) => error instanceof type))
      return onEvent({ type: "error", error });
    setRuntime(() => {
      throw error;
    });
  }

  useEffect(() => {
    let isMounted = true;
    const opening = Runtime.open({
      ...options,
      onEvent,
      fetchPersonalSlate: options.fetchPersonalSlate && fetchPersonalSlate,
    }).catch(handleError);
    void opening.then((opened) => {
      if (isMounted && opened) setRuntime(opened);
      else if (isMounted) setTimeout(() => setFailureCount(failureCount + 1), OPEN_RETRY_DELAY_MS);
    });
    return () => {
      isMounted = false;
      void opening.then(async (opened) => {
        // A logout may unmount the provider before the device is open.
        if (opened && deferredCalls.current.length > 0) await runDeferredCalls(opened);
        await opened?.close();
      });
    };
  }, [failureCount]);
  // Props may change while the device opens. Layout effects apply them before a child's effect starts a session.
  useLayoutEffect(() => {
    deviceRef.current = runtime?.device;
    if (runtime) void runDeferredCalls(runtime);
  }, [runtime]);
  useLayoutEffect(() => void runtime?.device.setToken(token).catch(handleError), [runtime, token]);
  // Every change is applied, because a withdrawal deletes queued uploads even if a grant follows it.
  useLayoutEffect(
    () => void callDevice((device) => device.setConsent(hasConsent)).catch(handleError),
    [runtime, hasConsent],
  );
  const resetDevice = useCallback(() => callDevice((device) => device.reset()), []);

  return (
    <RuntimeContext value={runtime}>
      <ResetContext value={resetDevice}>{children}</ResetContext>
    </RuntimeContext>
  );
}

export function useRuntime(): Runtime | undefined {
  const runtime = use(RuntimeContext);
  if (runtime === null)
    throw new Error("SplitRank's hooks and components need a SplitRankProvider above them");
  return runtime;
}

/** Return the function for a logout. Unlike `useDevice()?.reset()`, it also takes effect while the device opens. */
export function useReset(): () => Promise<void> {
  useRuntime();
  return use(ResetContext);
}

/** Return the device, for calls such as `recordView`, or undefined until its storage is loaded. */
export const useDevice = (): Device | undefined => useRuntime()?.device;

/** For a product page. It downloads the photos of all `items`, so that no request shows which of them become tiles. */
export function useRelatedItems(items: readonly RelatedItem[] | undefined): void {
  const runtime = useRuntime();
  useEffect(() => {
    if (!items) return;
    runtime?.device.setRelatedItems(items);
    runtime?.photos?.loadPagePhotos(items.flatMap(({ image }) => image ?? []));
  }, [runtime, JSON.stringify(items)]);
}
