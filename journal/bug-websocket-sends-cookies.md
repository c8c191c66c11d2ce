# The session's WebSocket sent the shop's cookies

Without datagrams, the TypeScript SDK opened a WebSocket for each session. Its handshake carries every cookie that matches the gateway's
host, so a cookie for the shop's parent domain tied the device's token to the shopper's login. Chromium's network log showed it on
`/v2/session`, and on no other request. React Native's WebSocket modules add the cookies on both platforms too, by their source.

| Option | Result |
|---|---|
| Advise a host name without cookies, as 0.4.0 did | The default leaks |
| Connect only if `document.cookie` is empty | Not built. A page sees neither `HttpOnly` cookies nor those of another host |
| Connect from a sandboxed frame | Not built. `SameSite=None` cookies can still be sent, a content security policy can forbid the frame, and React Native has none |
| Remove the WebSocket | Gateways must keep it for installed apps, and it saves handshakes on iOS |
| **POST by default, and `allowsWebSocket` for hosts without cookies** | `credentials: "omit"` covers syncs, uploads, packs, previews and photos, also on the page's origin and after a redirect |

The cost is unclear. A session over a WebSocket took [1.2 to 1.6 times less gateway CPU](datagrams.md#the-three-transports) in one comparison, and
[about 10% more](node-cpu.md#the-three-transports) in a later one. Neither was repeated for this change.

**A misleading test:** the first one read the handshake from the DevTools protocol, which showed no cookie, and passed on the old SDK.
`test_only_an_allowed_websocket_carries_cookies` reads the network log, and has the allowed WebSocket as its control.

**What remains:** on iOS, React Native's `RCTHTTPRequestHandler` adds the target's cookies to each redirected request, even with
`withCredentials` off, and JavaScript can neither see nor refuse that redirect. Expo 57 replaces the global `fetch` with its own,
so the React Native package does not use that handler. This is from their source; nothing ran on a phone. The Python SDK has no cookie store.

**Why neither has a fix in the SDK.** The WebSocket standard fixes the handshake's credentials mode at "include", and the constructor takes only a URL and subprotocols. A gateway could report a cookie, but only after it has
received it. Only removing `allowsWebSocket` ends that leak, for apps that set it on a host with cookies. On iOS, the redirect happens before JavaScript gets any event of the request, so only another HTTP client prevents it.
This is by reading, and nothing was built.
