import { type Device, type DeviceEvent, ProtocolError, type RelatedItem } from "@splitrank/device";
import {
  type ReactNode,
  createContext,
  use,
  useEffect,
  useEffectEvent,
  useLayoutEffect,
  useState,
} from "react";
import { Runtime, type RuntimeOptions } from "./runtime";

export type ProviderProps = RuntimeOptions & { children: ReactNode };

const OPEN_RETRY_DELAY_MS = 5000;

const RuntimeContext = createContext<Runtime | undefined | null>(null);

/** Put it above the navigator, because unmounting it ends the session. Only `token`, `hasConsent` and `onEvent` may change. */
export function SplitRankProvider({ children, ...options }: ProviderProps) {
  const { token, hasConsent = false } = options;
  const [runtime, setRuntime] = useState<Runtime>();
  const [failureCount, setFailureCount] = useState(0);
  const onEvent = useEffectEvent((event: DeviceEvent) => options.onEvent?.(event));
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
    const opening = Runtime.open({ ...options, onEvent }).catch(handleError);
    void opening.then((opened) => {
      if (isMounted && opened) setRuntime(opened);
      else if (isMounted) setTimeout(() => setFailureCount(failureCount + 1), OPEN_RETRY_DELAY_MS);
    });
    return () => {
      isMounted = false;
      void opening.then((opened) => opened?.close());
    };
  }, [failureCount]);
  // Props may change while the device opens. Layout effects apply them before a child's effect starts a session.
  useLayoutEffect(() => void runtime?.device.setToken(token).catch(handleError), [runtime, token]);
  useLayoutEffect(
    () => void runtime?.device.setConsent(hasConsent).catch(handleError),
    [runtime, hasConsent],
  );

  return <RuntimeContext value={runtime}>{children}</RuntimeContext>;
}

export function useRuntime(): Runtime | undefined {
  const runtime = use(RuntimeContext);
  if (runtime === null)
    throw new Error("SplitRank's hooks and components need a SplitRankProvider above them");
  return runtime;
}

/** Return the device, for calls such as `recordView` and `reset`, or undefined until its storage is loaded. */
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
