import ExpoModulesCore
import Network

/// src/native-module.ts declares the interface. `npm pack` copies Shared/ from the Swift package.
public class SplitRankModule: Module {
  private let queue = DispatchQueue(label: "splitrank")
  private let monitor = NWPathMonitor()
  private var sockets: [Int: UdpSocket] = [:]  // Accessed only on `queue`.

  public func definition() -> ModuleDefinition {
    Name("SplitRank")
    Events("onSocketEvent")

    Function("getNoBackupDirectory") { () throws -> String in try AppleSystem.createNoBackupDirectory().absoluteString }
    Function("isNetworkMetered") { () -> Bool in AppleSystem.isMetered(self.monitor.currentPath) }
    Function("getUptime") { () -> Double in AppleSystem.getUptime() }
    Function("getBootId") { () -> String in AppleSystem.getBootId() }

    Function("encrypt") { (key: Data, nonce: Data, plaintext: Data, associatedData: Data) -> Data? in
      AesGcm.encrypt(key, nonce, plaintext, associatedData)
    }

    Function("decrypt") { (key: Data, nonce: Data, ciphertext: Data, associatedData: Data) -> Data? in
      AesGcm.decrypt(key, nonce, ciphertext, associatedData)
    }

    Function("openSocket") { (socketId: Int, host: String, port: Int) in
      self.queue.async {
        self.sockets[socketId] = UdpSocket(
          host: host, port: port,
          onDatagram: { self.sendEvent("onSocketEvent", ["socketId": socketId, "datagram": $0]) },
          onError: { self.sendEvent("onSocketEvent", ["socketId": socketId, "error": $0]) })
      }
    }

    Function("sendDatagram") { (socketId: Int, datagram: Data) in
      self.queue.async { self.sockets[socketId]?.sendDatagram(datagram) }
    }

    Function("closeSocket") { (socketId: Int) in
      self.queue.async { self.sockets.removeValue(forKey: socketId)?.closeSocket() }
    }

    OnAppEntersBackground { AppleSystem.delaySuspension() }

    OnCreate { self.monitor.start(queue: self.queue) }

    OnDestroy {
      self.monitor.cancel()
      self.queue.async { self.sockets.values.forEach { $0.closeSocket() } }
    }
  }
}
