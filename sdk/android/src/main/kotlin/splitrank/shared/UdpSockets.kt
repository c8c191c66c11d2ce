package splitrank

import java.net.DatagramPacket
import java.net.DatagramSocket
import java.net.InetAddress
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.LinkedBlockingQueue
import kotlin.concurrent.thread

private const val RECEIVE_BUFFER_BYTES = 1500

/** Connected UDP sockets by identifier. No method blocks, and none uses Android, so a JVM can test them. */
internal class UdpSockets(private val sendEvent: (Map<String, Any>) -> Unit) {
  private val connections = ConcurrentHashMap<Int, Connection>()
  private val addressOrder = AddressOrder()

  fun openSocket(socketId: Int, host: String, port: Int) {
    connections[socketId] = Connection(socketId, host, port)
  }

  fun sendDatagram(socketId: Int, datagram: ByteArray) {
    connections[socketId]?.sendQueue?.add(DatagramPacket(datagram, datagram.size))
  }

  fun closeSocket(socketId: Int) {
    connections.remove(socketId)?.close()
  }

  fun closeAllSockets() {
    for (socketId in connections.keys()) closeSocket(socketId)
  }

  private inner class Connection(private val socketId: Int, host: String, port: Int) {
    val sendQueue = LinkedBlockingQueue<DatagramPacket>()
    private val socket = DatagramSocket()
    @Volatile private var unansweredAddress: InetAddress? = null
    private val sender = startThread {
      val address = addressOrder.resolveHost(host).first()
      unansweredAddress = address
      socket.connect(address, port)
      startThread { while (true) receiveDatagram() }
      while (true) socket.send(sendQueue.take())
    }

    fun close() {
      unansweredAddress?.let(addressOrder::recordFailure)
      socket.close()
      sender.interrupt()
    }

    private fun receiveDatagram() {
      val packet = DatagramPacket(ByteArray(RECEIVE_BUFFER_BYTES), RECEIVE_BUFFER_BYTES)
      socket.receive(packet)
      unansweredAddress = null
      sendEvent(mapOf("socketId" to socketId, "datagram" to packet.data.copyOf(packet.length)))
    }

    private fun startThread(work: () -> Unit): Thread = thread(name = "splitrank-udp") {
      try {
        work()
      } catch (error: Exception) {
        if (!socket.isClosed) sendEvent(mapOf("socketId" to socketId, "error" to error.toString()))
      }
    }
  }
}
