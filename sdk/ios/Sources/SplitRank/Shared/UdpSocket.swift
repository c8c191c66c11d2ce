import Foundation

private let receiveBufferSize = 1500
private let addressOrder = AddressOrder()

/// A connected UDP socket. Its own queue resolves the host name first, so no method blocks.
final class UdpSocket: @unchecked Sendable {
  private let queue = DispatchQueue(label: "splitrank.udp")
  private let onDatagram: (Data) -> Void
  private let onError: (String) -> Void
  // Accessed only on `queue`. Closing `stopDescriptor` ends the thread that receives.
  private var connection: (descriptor: Int32, stopDescriptor: Int32)?
  private var unansweredAddress: Data?

  init(host: String, port: Int, onDatagram: @escaping (Data) -> Void, onError: @escaping (String) -> Void) {
    (self.onDatagram, self.onError) = (onDatagram, onError)
    queue.async { self.connectSocket(host, port) }
  }

  func sendDatagram(_ datagram: Data) {
    queue.async {
      guard let descriptor = self.connection?.descriptor else { return }
      if send(descriptor, [UInt8](datagram), datagram.count, 0) < 0 { self.reportError() }
    }
  }

  func closeSocket() {
    queue.async {
      if let address = self.unansweredAddress { addressOrder.recordFailure(address) }
      if let connection = self.connection { close(connection.stopDescriptor) }
      (self.connection, self.unansweredAddress) = (nil, nil)
    }
  }

  private func connectSocket(_ host: String, _ port: Int) {
    var (hints, addresses) = (addrinfo(), UnsafeMutablePointer<addrinfo>?.none)
    hints.ai_protocol = Int32(IPPROTO_UDP)
    guard getaddrinfo(host, String(port), &hints, &addresses) == 0, let first = addresses?.pointee
    else { return onError("cannot resolve \(host)") }
    defer { freeaddrinfo(addresses) }
    let address = addressOrder.selectAddress(Array(sequence(first: first) { $0.ai_next?.pointee })) ?? first
    unansweredAddress = address.socketAddress
    let descriptor = socket(address.ai_family, address.ai_socktype, 0)
    guard descriptor >= 0 else { return reportError() }
    #if canImport(Darwin)
      _ = fcntl(descriptor, F_SETNOSIGPIPE, 1)  // iOS reclaims the sockets of a suspended app.
    #endif
    var pipeDescriptors: [Int32] = [-1, -1]
    guard connect(descriptor, address.ai_addr, address.ai_addrlen) == 0, pipe(&pipeDescriptors) == 0 else {
      reportError()
      return _ = close(descriptor)
    }
    connection = (descriptor, pipeDescriptors[1])
    let receiver = Thread { [pipeDescriptors] in self.receiveDatagrams(descriptor, untilClosed: pipeDescriptors[0]) }
    receiver.qualityOfService = .userInitiated
    receiver.start()
  }

  /// On Linux, a dispatch source does not report a refused port, and spins until the socket is closed.
  private func receiveDatagrams(_ descriptor: Int32, untilClosed pipeDescriptor: Int32) {
    var requests = [descriptor, pipeDescriptor].map { pollfd(fd: $0, events: Int16(POLLIN), revents: 0) }
    var buffer = [UInt8](repeating: 0, count: receiveBufferSize)
    while poll(&requests, 2, -1) < 0 || requests[1].revents == 0 {
      let count = recv(descriptor, &buffer, receiveBufferSize, Int32(MSG_DONTWAIT))
      if count >= 0 {
        queue.async { self.unansweredAddress = nil }
        onDatagram(Data(buffer[..<count]))
      } else if errno != EAGAIN {
        reportError()
        requests[0].fd = -1  // The owner closes a socket after its first error.
      }
    }
    [descriptor, pipeDescriptor].forEach { close($0) }
  }

  private func reportError() { onError(String(cString: strerror(errno))) }
}
