import Foundation

private let receiveBufferSize = 1500

/// A connected UDP socket. Its own queue resolves the host name first, so no method blocks.
final class UdpSocket: @unchecked Sendable {
  private let queue = DispatchQueue(label: "splitrank.udp")
  private let onDatagram: (Data) -> Void
  private let onError: (String) -> Void
  private var source: DispatchSourceRead?  // Accessed only on `queue`.

  init(host: String, port: Int, onDatagram: @escaping (Data) -> Void, onError: @escaping (String) -> Void) {
    (self.onDatagram, self.onError) = (onDatagram, onError)
    queue.async { self.connectSocket(host, port) }
  }

  func sendDatagram(_ datagram: Data) {
    queue.async {
      guard let source = self.source else { return }
      if send(Int32(source.handle), [UInt8](datagram), datagram.count, 0) < 0 { self.reportError() }
    }
  }

  func closeSocket() {
    queue.async {
      self.source?.cancel()
      self.source = nil
    }
  }

  private func connectSocket(_ host: String, _ port: Int) {
    var (hints, addresses) = (addrinfo(), UnsafeMutablePointer<addrinfo>?.none)
    hints.ai_protocol = Int32(IPPROTO_UDP)
    guard getaddrinfo(host, String(port), &hints, &addresses) == 0, let address = addresses?.pointee
    else { return onError("cannot resolve \(host)") }
    defer { freeaddrinfo(addresses) }
    let descriptor = socket(address.ai_family, address.ai_socktype, 0)
    guard descriptor >= 0 else { return reportError() }
    #if canImport(Darwin)
      _ = fcntl(descriptor, F_SETNOSIGPIPE, 1)  // iOS reclaims the sockets of a suspended app.
    #endif
    let source = DispatchSource.makeReadSource(fileDescriptor: descriptor, queue: queue)
    source.setCancelHandler { close(descriptor) }
    source.setEventHandler { self.receiveDatagram(descriptor) }
    if connect(descriptor, address.ai_addr, address.ai_addrlen) != 0 { reportError() }
    source.resume()
    self.source = source
  }

  private func receiveDatagram(_ descriptor: Int32) {
    var buffer = [UInt8](repeating: 0, count: receiveBufferSize)
    let count = recv(descriptor, &buffer, buffer.count, Int32(MSG_DONTWAIT))
    if count >= 0 { onDatagram(Data(buffer[..<count])) } else if errno != EAGAIN { reportError() }
  }

  private func reportError() { onError(String(cString: strerror(errno))) }
}
