import Foundation

private let maxFailureCount = 64

/// An address that has failed follows the host's other ones, so that one that drops packets is not used forever.
final class AddressOrder: @unchecked Sendable {
  private let queue = DispatchQueue(label: "splitrank.addresses")
  private var failures: [Data] = []  // Socket addresses, oldest first. Accessed only on `queue`.

  /// Return the first of `addresses` that has not failed, or else the one whose failure is the oldest.
  func selectAddress(_ addresses: [addrinfo]) -> addrinfo? {
    let failures = queue.sync { self.failures }
    let getRank = { (address: addrinfo) in failures.firstIndex(of: address.socketAddress) ?? -1 }
    return addresses.min { getRank($0) < getRank($1) }
  }

  func recordFailure(_ socketAddress: Data) {
    queue.sync { failures = Array((failures.filter { $0 != socketAddress } + [socketAddress]).suffix(maxFailureCount)) }
  }
}

extension addrinfo {
  var socketAddress: Data { Data(bytes: ai_addr, count: Int(ai_addrlen)) }
}
