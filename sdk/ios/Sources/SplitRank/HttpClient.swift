import Foundation

#if canImport(FoundationNetworking)
  import FoundationNetworking
#endif

/// Streams responses, without cookies or a cache.
final class HttpClient: NSObject, URLSessionDataDelegate, @unchecked Sendable {
  // It is never released, because Foundation on Linux can crash when it deallocates a session.
  static let shared = HttpClient()

  private var session: URLSession!
  // By task. Accessed only on the session's delegate queue.
  private var requests: [Int: (followsRedirects: Bool, remainingBytes: Int, sendMessage: ([Any?]) -> Void)] = [:]

  private override init() {
    super.init()
    let configuration = URLSessionConfiguration.ephemeral
    (configuration.httpCookieStorage, configuration.urlCache, configuration.urlCredentialStorage) = (nil, nil, nil)
    session = URLSession(configuration: configuration, delegate: self, delegateQueue: nil)
  }

  /// Return a function that cancels `request`. It fails after the chunk that exceeds `maxBytes`.
  func sendRequest(_ request: URLRequest, followsRedirects: Bool, maxBytes: Int, sendMessage: @escaping ([Any?]) -> Void)
    -> () -> Void
  {
    let task = session.dataTask(with: request)
    session.delegateQueue.addOperation { self.requests[task.taskIdentifier] = (followsRedirects, maxBytes, sendMessage) }
    task.resume()
    return task.cancel
  }

  func urlSession(
    _: URLSession, dataTask: URLSessionDataTask, didReceive response: URLResponse,
    completionHandler: @escaping (URLSession.ResponseDisposition) -> Void
  ) {
    guard let response = response as? HTTPURLResponse else { return completionHandler(.cancel) }
    let headers = Dictionary(response.allHeaderFields.map { ("\($0.key)".lowercased(), "\($0.value)") }) { $1 }
    requests[dataTask.taskIdentifier]?.sendMessage(["response", Double(response.statusCode), try? formatJson(headers)])
    completionHandler(.allow)
  }

  func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
    guard let request = requests[dataTask.taskIdentifier], request.remainingBytes >= 0 else { return }
    request.sendMessage(["chunk", data])
    requests[dataTask.taskIdentifier]?.remainingBytes -= data.count
    if data.count > request.remainingBytes { dataTask.cancel() }
  }

  func urlSession(
    _: URLSession, task: URLSessionTask, willPerformHTTPRedirection _: HTTPURLResponse, newRequest: URLRequest,
    completionHandler: @escaping (URLRequest?) -> Void
  ) { completionHandler(requests[task.taskIdentifier]?.followsRedirects == true ? newRequest : nil) }

  func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
    requests.removeValue(forKey: task.taskIdentifier)?.sendMessage(error.map { ["error", "\($0)"] } ?? ["done"])
  }
}
