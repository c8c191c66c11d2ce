// A page that renders the provider with the props that a test passes to `renderProvider`.
import { createElement, useEffect } from "react";
import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import { SplitRankProvider, useDevice, useReset } from "@splitrank/react-native/src/provider.tsx";
import { useFeed } from "@splitrank/react-native/src/use-feed.ts";

const root = createRoot(document.body.appendChild(document.createElement("div")));

/** A feed starts its session in such an effect, so the current props must already apply. */
function DeviceProbe() {
  const device = useDevice();
  window.resetDevice = useReset();
  useEffect(() => {
    Object.assign(window, { device, firstUploadBlocker: device?.getStatus().uploadBlocker });
  }, [device]);
  return null;
}

function FeedProbe(options) {
  window.feed = useFeed(options);
  return null;
}

window.renderFeed = (props, options) =>
  root.render(createElement(SplitRankProvider, props, createElement(FeedProbe, options)));
window.unmountProvider = () => flushSync(() => root.render(null));
window.renderProvider = (props) =>
  flushSync(() => root.render(createElement(SplitRankProvider, props, createElement(DeviceProbe))));
