import Foundation

#if canImport(FoundationNetworking)
  import FoundationNetworking
#endif

/// Streams responses, without cookies or a cache.
protocol RequestSender {
  /// Return a function that cancels `request`. It fails after the chunk that exceeds `maxBytes`.
  func sendRequest(_ request: URLRequest, followsRedirects: Bool, maxBytes: Int, sendMessage: @escaping ([Any?]) -> Void) -> () -> Void
}

#if os(Linux)
  /// The tests set it to run the client of Apple's platforms.
  @_spi(Testing) public var usesUrlSession = false
  var requestSender: RequestSender { usesUrlSession ? HttpClient.shared : CurlClient.shared }
#else
  var requestSender: RequestSender { HttpClient.shared }
#endif

final class HttpClient: NSObject, RequestSender, URLSessionDataDelegate, @unchecked Sendable {
  static let shared = HttpClient()

  private let delegateQueue = OperationQueue()
  private let sessionQueue = DispatchQueue(label: "splitrank.http")
  // Accessed only on `sessionQueue`.
  private var session: URLSession?
  private var retiredSessions: [URLSession] = []
  // Accessed only on `delegateQueue`.
  private var requests: [ObjectIdentifier: (followsRedirects: Bool, remainingBytes: Int, sendMessage: ([Any?]) -> Void)] = [:]

  private override init() { delegateQueue.maxConcurrentOperationCount = 1 }

  private func createTask(_ request: URLRequest) -> URLSessionTask {
    sessionQueue.sync {
      let configuration = URLSessionConfiguration.ephemeral
      (configuration.httpCookieStorage, configuration.urlCache, configuration.urlCredentialStorage) = (nil, nil, nil)
      session = session ?? URLSession(configuration: configuration, delegate: self, delegateQueue: delegateQueue)
      return session!.dataTask(with: request)
    }
  }

  /// Let later requests open new connections. With HTTP/2, a cancelled request leaves its dead connection in the session.
  private func retireSession(_ retired: URLSession) {
    sessionQueue.sync {
      guard retired === session else { return }
      session = nil
      #if canImport(FoundationNetworking)
        retiredSessions.append(retired)  // Foundation on Linux can crash when it deallocates a session.
      #else
        retired.finishTasksAndInvalidate()
      #endif
    }
  }

  func sendRequest(_ request: URLRequest, followsRedirects: Bool, maxBytes: Int, sendMessage: @escaping ([Any?]) -> Void)
    -> () -> Void
  {
    let task = createTask(request)
    delegateQueue.addOperation { self.requests[ObjectIdentifier(task)] = (followsRedirects, maxBytes, sendMessage) }
    task.resume()
    return task.cancel
  }

  func urlSession(
    _: URLSession, dataTask: URLSessionDataTask, didReceive response: URLResponse,
    completionHandler: @escaping (URLSession.ResponseDisposition) -> Void
  ) {
    guard let response = response as? HTTPURLResponse else { return completionHandler(.cancel) }
    let headers = Dictionary(response.allHeaderFields.map { ("\($0.key)".lowercased(), "\($0.value)") }) { $1 }
    requests[ObjectIdentifier(dataTask)]?.sendMessage(["response", Double(response.statusCode), try? formatJson(headers)])
    completionHandler(.allow)
  }

  func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
    guard let request = requests[ObjectIdentifier(dataTask)], request.remainingBytes >= 0 else { return }
    request.sendMessage(["chunk", data])
    requests[ObjectIdentifier(dataTask)]?.remainingBytes -= data.count
    if data.count > request.remainingBytes { dataTask.cancel() }
  }

  func urlSession(
    _: URLSession, task: URLSessionTask, willPerformHTTPRedirection _: HTTPURLResponse, newRequest: URLRequest,
    completionHandler: @escaping (URLRequest?) -> Void
  ) { completionHandler(requests[ObjectIdentifier(task)]?.followsRedirects == true ? newRequest : nil) }

  func urlSession(_ session: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
    if let code = (error as? URLError)?.code, [.cancelled, .timedOut].contains(code) { retireSession(session) }
    requests.removeValue(forKey: ObjectIdentifier(task))?.sendMessage(error.map { ["error", "\($0)"] } ?? ["done"])
  }
}
