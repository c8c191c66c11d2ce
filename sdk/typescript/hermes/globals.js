// The globals that the SDK needs beyond the language. Every React Native app has them.
import { AbortController } from "abort-controller/dist/abort-controller.mjs";

const BASE64_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

Object.assign(globalThis, {
  AbortController,
  btoa(text) {
    let encoded = "";
    for (let index = 0; index < text.length; index += 3) {
      const bits =
        (text.charCodeAt(index) << 16) | (text.charCodeAt(index + 1) << 8) | text.charCodeAt(index + 2);
      encoded +=
        BASE64_DIGITS[bits >> 18] +
        BASE64_DIGITS[(bits >> 12) & 63] +
        (index + 1 < text.length ? BASE64_DIGITS[(bits >> 6) & 63] : "=") +
        (index + 2 < text.length ? BASE64_DIGITS[bits & 63] : "=");
    }
    return encoded;
  },
  performance: { now: Date.now },
  console: { assert() {}, error: print, log: print },
  // The timers of the Hermes command ignore their delay.
  setTimeout(callback, delayMs = 0) {
    const timer = { callback, dueTime: Date.now() + delayMs };
    const poll = () => timer.callback && (Date.now() < timer.dueTime ? setImmediate(poll) : timer.callback());
    setImmediate(poll);
    return timer;
  },
  clearTimeout: (timer) => timer && delete timer.callback,
});
