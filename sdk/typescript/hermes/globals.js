// The globals that the SDK needs beyond the language. Every React Native app has them.
import "../native/polyfills.js";

Object.assign(globalThis, {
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
