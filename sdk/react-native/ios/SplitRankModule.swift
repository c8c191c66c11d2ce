import ExpoModulesCore
import Network

private let backgroundSeconds = 10.0

/// src/native-module.ts declares the interface.
public class SplitRankModule: Module {
  private let queue = DispatchQueue(label: "splitrank")
  private let monitor = NWPathMonitor()
  private var connections: [Int: NWConnection] = [:]  // Accessed only on `queue`.

  public func definition() -> ModuleDefinition {
    Name("SplitRank")
    Events("onSocketEvent")

    Function("getNoBackupDirectory") { () throws -> String in
      var url = URL.applicationSupportDirectory.appendingPathComponent("SplitRank")
      var values = URLResourceValues()
      values.isExcludedFromBackup = true
      try FileManager.default.createDirectory(at: url, withIntermediateDirectories: true)
      try url.setResourceValues(values)
      return url.absoluteString
    }

    Function("isNetworkMetered") { () -> Bool in
      let path = self.monitor.currentPath
      return path.status != .satisfied || path.isExpensive || path.isConstrained
    }

    Function("getUptime") { () -> Double in
      Double(clock_gettime_nsec_np(CLOCK_MONOTONIC)) / 1e9
    }

    Function("getBootId") { () -> String in
      var value = [CChar](repeating: 0, count: 64)
      var size = value.count - 1
      return sysctlbyname("kern.bootsessionuuid", &value, &size, nil, 0) == 0 ? String(cString: value) : ""
    }

    Function("openSocket") { (socketId: Int, host: String, port: Int) in
      self.queue.async { self.openSocket(socketId, host, port) }
    }

    Function("sendDatagram") { (socketId: Int, datagram: Data) in
      self.queue.async {
        self.connections[socketId]?.send(
          content: datagram, completion: .contentProcessed { error in self.reportError(socketId, error) })
      }
    }

    Function("closeSocket") { (socketId: Int) in
      self.queue.async { self.connections.removeValue(forKey: socketId)?.cancel() }
    }

    // Delays suspension, so that the device can train, commit and send its upload.
    OnAppEntersBackground {
      let expiration = DispatchSemaphore(value: 0)
      ProcessInfo.processInfo.performExpiringActivity(withReason: "SplitRank upload") { isExpired in
        if isExpired { expiration.signal() } else { _ = expiration.wait(timeout: .now() + backgroundSeconds) }
      }
    }

    OnCreate { self.monitor.start(queue: self.queue) }

    OnDestroy {
      self.monitor.cancel()
      self.queue.async { self.connections.values.forEach { $0.cancel() } }
    }
  }

  private func openSocket(_ socketId: Int, _ host: String, _ port: Int) {
    let connection = NWConnection(
      host: NWEndpoint.Host(host), port: NWEndpoint.Port(integerLiteral: UInt16(clamping: port)), using: .udp)
    connections[socketId] = connection
    connection.stateUpdateHandler = { state in
      switch state {
      case .failed(let error), .waiting(let error): self.reportError(socketId, error)
      default: break
      }
    }
    connection.start(queue: queue)
    receiveDatagrams(socketId)
  }

  private func receiveDatagrams(_ socketId: Int) {
    connections[socketId]?.receiveMessage { datagram, _, _, error in
      if let datagram { self.sendEvent("onSocketEvent", ["socketId": socketId, "datagram": datagram]) }
      if error == nil { self.receiveDatagrams(socketId) } else { self.reportError(socketId, error) }
    }
  }

  private func reportError(_ socketId: Int, _ error: NWError?) {
    if let error { sendEvent("onSocketEvent", ["socketId": socketId, "error": error.debugDescription]) }
  }
}
