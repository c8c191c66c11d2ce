package splitrank

import java.security.SecureRandom
import java.util.concurrent.Executors
import java.util.concurrent.ScheduledExecutorService
import java.util.concurrent.TimeUnit
import org.json.JSONObject

/**
 * The timers, files, sockets and ciphers that the core asks for. Use it only on `coreThread`, on which it also calls
 * `deliverMessage`. docs/contributor/native-hosts.md lists the operations.
 */
internal class Operations(
  private val platform: Platform,
  private val coreThread: ScheduledExecutorService,
  private val deliverMessage: (Double, List<Any?>) -> Unit,
) {
  private val directory = DataDirectory(platform)
  private val fileThread = Executors.newSingleThreadExecutor { Thread(it, "splitrank-files") }
  private val httpClient = lazy(::HttpClient)
  private val random by lazy(::SecureRandom)
  private val cancellers = HashMap<Double, () -> Unit>()
  private val sockets = UdpSockets { event ->
    val kind = if ("error" in event) "error" else "datagram"
    sendMessage((event["socketId"] as Int).toDouble(), listOf(kind, event[kind]))
  }

  fun runOperation(values: Array<Any?>): Any? {
    fun getText(index: Int) = values[index] as String
    fun getBytes(index: Int) = values[index] as ByteArray
    fun getNumber(index: Int) = values[index] as Double
    when (val name = getText(0)) {
      "getUptime" -> return platform.getUptime()
      "drawBytes" -> return ByteArray(getNumber(1).toInt()).also(random::nextBytes)
      "encrypt" -> return AesGcm.encrypt(getBytes(1), getBytes(2), getBytes(3), getBytes(4))
      "decrypt" -> return AesGcm.decrypt(getBytes(1), getBytes(2), getBytes(3), getBytes(4))
      "encodeText" -> return getText(1).toByteArray()
      "decodeText" -> return String(getBytes(1))
      "hasMarker" -> return if (directory.hasMarker(getText(1))) 1.0 else 0.0
      "setMarker" -> directory.setMarker(getText(1), getNumber(2) != 0.0)
      "cancel" -> cancellers.remove(getNumber(1))?.invoke()
      "sendDatagram" -> sockets.sendDatagram(getNumber(1).toInt(), getBytes(2))
      "setTimer" -> {
        val timer = sendMessage(getNumber(1), listOf("done"), delayMs = getNumber(2))
        cancellers[getNumber(1)] = { timer?.cancel(false) }
      }
      "openSocket" -> startOperation(getNumber(1)) {
        sockets.openSocket(getNumber(1).toInt(), getText(2), getNumber(3).toInt())
        return@startOperation { sockets.closeSocket(getNumber(1).toInt()) }
      }
      "fetch" -> startOperation(getNumber(1)) {
        val headers = JSONObject(getText(4)).toStringMap()
        val (followsRedirects, maxBytes) = (getNumber(6) != 0.0) to getNumber(7).toInt()
        httpClient.value.sendRequest(getText(2), getText(3), headers, values[5] as ByteArray?, followsRedirects, maxBytes) {
          sendMessage(getNumber(1), it)
        }
      }
      else -> fileThread.execute {
        val result = runCatching { runFileOperation(name, getText(2), values.drop(3)) }
        sendMessage(getNumber(1), result.fold({ listOf("done") + it }, { listOf("error", it.toString()) }))
      }
    }
    return null
  }

  fun close() {
    cancellers.values.forEach { it() }
    if (httpClient.isInitialized()) httpClient.value.close()
    fileThread.submit(directory::close).get()
    fileThread.shutdown()
  }

  /** `start` returns a function that cancels the operation. */
  private fun startOperation(id: Double, start: () -> () -> Unit) {
    runCatching(start).fold({ cancellers[id] = it }, { sendMessage(id, listOf("error", it.toString())) })
  }

  private fun runFileOperation(name: String, directoryName: String, values: List<Any?>): List<Any?> {
    when (name) {
      "listFiles" -> return directory.listFiles(directoryName)
      "readFiles" -> return values.map { directory.readFile(directoryName, it as String) }
      "deleteFiles" -> directory.deleteFiles(directoryName, values.map { it as String })
      "writeFiles" -> directory.writeFiles(directoryName, values.chunked(2) { it[0] as String to it[1] as ByteArray })
      else -> throw IllegalArgumentException("unknown operation $name")
    }
    return emptyList()
  }

  /** Any thread may call it. Return null once the device is closed. */
  private fun sendMessage(id: Double, message: List<Any?>, delayMs: Double = 0.0) = runCatching {
    val delivery = Runnable {
      if (message[0] == "done") cancellers.remove(id) else if (message[0] == "error") cancellers.remove(id)?.invoke()
      deliverMessage(id, message)
    }
    coreThread.schedule(delivery, (1000 * delayMs).toLong(), TimeUnit.MICROSECONDS)
  }.getOrNull()
}
