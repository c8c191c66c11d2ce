#if os(Linux)
  import CCurl
  import Foundation
  import FoundationNetworking

  /// Replaces HttpClient on Linux, whose URLSession cannot stop while a socket has data, and can crash in a cancellation.
  final class CurlClient: RequestSender, @unchecked Sendable {
    static let shared = CurlClient()

    private let lock = NSLock()
    private var idleHandles: [UnsafeMutableRawPointer] = []  // Each keeps its connections.

    func sendRequest(_ request: URLRequest, followsRedirects: Bool, maxBytes: Int, sendMessage: @escaping ([Any?]) -> Void)
      -> () -> Void
    {
      let transfer = Transfer(followsRedirects: followsRedirects, remainingBytes: maxBytes, sendMessage: sendMessage)
      Thread.detachNewThread { [self] in
        let handle: UnsafeMutableRawPointer = lock.withLock { idleHandles.popLast() ?? curl_easy_init() }
        let code = transfer.performRequest(request, handle: handle)
        let closedHandles = lock.withLock {
          idleHandles.append(handle)
          // After a failure, the other connections may be dead too.
          defer { if code != 0 { idleHandles = [] } }
          return code == 0 ? [] : idleHandles
        }
        closedHandles.forEach(curl_easy_cleanup)
        sendMessage(code == 0 ? ["done"] : ["error", String(cString: curl_easy_strerror(code))])
      }
      return transfer.cancel
    }
  }

  private final class Transfer: @unchecked Sendable {
    private let followsRedirects: Bool
    private let sendMessage: ([Any?]) -> Void
    private let lock = NSLock()
    private var isCancelled = false
    // Accessed only on the transfer's thread.
    private var remainingBytes: Int
    private var status = 0
    private var headers: [String: String] = [:]
    private var hasResponse = false

    init(followsRedirects: Bool, remainingBytes: Int, sendMessage: @escaping ([Any?]) -> Void) {
      (self.followsRedirects, self.remainingBytes, self.sendMessage) = (followsRedirects, remainingBytes, sendMessage)
    }

    /// It takes effect with the next bytes, or within a second.
    func cancel() { lock.withLock { isCancelled = true } }

    /// Return libcurl's result code.
    func performRequest(_ request: URLRequest, handle: UnsafeMutableRawPointer) -> Int32 {
      let lines = (request.allHTTPHeaderFields ?? [:]).map { "\($0): \($1)" }.sorted() + ["Expect:"]
      let headerList = lines.reduce(nil) { curl_slist_append($0, $1) }
      defer { curl_slist_free_all(headerList) }
      let body = [UInt8](request.httpBody ?? Data())
      return perform_request(
        handle, request.url!.absoluteString, headerList, body, request.httpMethod == "POST" ? body.count : -1,
        followsRedirects ? 1 : 0, Unmanaged.passUnretained(self).toOpaque(),
        { bytes, _, count, context in
          getTransfer(context).receiveHeader(String(decoding: Data(bytes: bytes!, count: count), as: UTF8.self))
          return count
        },
        { bytes, _, count, context in count > 0 && getTransfer(context).receiveChunk(Data(bytes: bytes!, count: count)) ? count : 0 },
        { context, _, _, _, _ in getTransfer(context).mustStop() ? 1 : 0 })
    }

    private func mustStop() -> Bool { lock.withLock { isCancelled } || remainingBytes < 0 }

    private func receiveHeader(_ line: String) {
      let parts = line.split(separator: ":", maxSplits: 1).map { $0.trimmingCharacters(in: .whitespacesAndNewlines) }
      if hasResponse { return }  // A trailer.
      if line.hasPrefix("HTTP/") {
        (status, headers) = (line.split(whereSeparator: \.isWhitespace).dropFirst().first.flatMap { Int($0) } ?? 0, [:])
      } else if parts.count == 2 {
        headers[parts[0].lowercased()] = parts[1]
      } else if parts == [""] && status >= 200 && !(followsRedirects && status / 100 == 3 && headers["location"] != nil) {
        hasResponse = true
        sendMessage(["response", Double(status), try? formatJson(headers)])
      }
    }

    /// Return whether to continue.
    private func receiveChunk(_ chunk: Data) -> Bool {
      remainingBytes -= chunk.count
      sendMessage(["chunk", chunk])
      return !mustStop()
    }
  }

  private func getTransfer(_ context: UnsafeMutableRawPointer?) -> Transfer {
    Unmanaged<Transfer>.fromOpaque(context!).takeUnretainedValue()
  }
#endif
