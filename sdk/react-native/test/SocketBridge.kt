import java.util.Base64
import splitrank.UdpSockets

/** Calls UdpSockets for each line of the standard input, and prints its events. */
fun main() {
  val sockets = UdpSockets { event ->
    val datagram = (event["datagram"] as ByteArray?)?.let { Base64.getEncoder().encodeToString(it) }
    println("${event["socketId"]}\t${datagram ?: ""}\t${event["error"]}")
  }
  System.`in`.bufferedReader().forEachLine { line ->
    val fields = line.split("\t")
    when (fields[0]) {
      "open" -> sockets.openSocket(fields[1].toInt(), fields[2], fields[3].toInt())
      "send" -> sockets.sendDatagram(fields[1].toInt(), Base64.getDecoder().decode(fields[2]))
      "close" -> sockets.closeSocket(fields[1].toInt())
    }
  }
}
