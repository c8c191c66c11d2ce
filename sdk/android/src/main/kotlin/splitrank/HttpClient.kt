// These accessors exist in OkHttp 3, 4 and 5, whereas the properties that replace them need OkHttp 4.
@file:Suppress("DEPRECATION", "DEPRECATION_ERROR")

package splitrank

import java.io.IOException
import java.net.InetAddress
import java.net.InetSocketAddress
import java.net.Proxy
import java.util.concurrent.Executors
import java.util.concurrent.TimeUnit
import kotlinx.coroutines.Job
import okhttp3.Call
import okhttp3.Dns
import okhttp3.EventListener
import okhttp3.OkHttpClient
import okhttp3.Protocol
import okhttp3.Request
import okhttp3.RequestBody
import okhttp3.Response
import org.json.JSONObject

private const val CHUNK_BYTES = 1 shl 16

/** Follows one call, on the thread that executes it. */
private class AddressListener : EventListener() {
  var unansweredAddress: InetAddress? = null

  override fun connectStart(call: Call, inetSocketAddress: InetSocketAddress, proxy: Proxy) {
    unansweredAddress = inetSocketAddress.address
  }

  override fun responseHeadersEnd(call: Call, response: Response) {
    unansweredAddress = null
  }
}

/** Streams responses, without a cache. Unlike HttpURLConnection, it never sends the app's cookies. */
internal class HttpClient {
  private val requestThreads = Executors.newCachedThreadPool { Thread(it, "splitrank-http") }
  private val addressOrder = AddressOrder()

  // A request's thread builds it, because loading the trusted certificates would delay events. The core has the timeouts.
  private val client = lazy {
    OkHttpClient.Builder()
      .protocols(listOf(Protocol.HTTP_1_1)) // With HTTP/2, a cancelled request would leave its dead connection in the pool.
      .dns(
        object : Dns {
          override fun lookup(hostname: String) = addressOrder.resolveHost(hostname)
        }
      )
      .connectTimeout(0, TimeUnit.SECONDS)
      .readTimeout(0, TimeUnit.SECONDS)
      .writeTimeout(0, TimeUnit.SECONDS)
      .build()
  }

  /** Return a function that cancels the request. It fails after the chunk that exceeds `maxBytes`. */
  fun sendRequest(
    url: String,
    method: String,
    headers: Map<String, String>,
    body: ByteArray?,
    followsRedirects: Boolean,
    maxBytes: Int,
    sendMessage: (List<Any?>) -> Unit,
  ): () -> Unit {
    val cancellation = Job()
    requestThreads.execute {
      val listener = AddressListener()
      runCatching {
        val request = Request.Builder().url(url).method(method, body?.let { RequestBody.create(null, it) })
        headers.forEach { (name, value) -> request.header(name, value) }
        val ownClient = client.value.newBuilder().followRedirects(followsRedirects).eventListener(listener).build()
        val call = ownClient.newCall(request.build())
        cancellation.invokeOnCompletion { call.cancel() }
        call.execute().use { streamResponse(call, it, maxBytes, sendMessage) }
      }.onFailure {
        listener.unansweredAddress?.let(addressOrder::recordFailure)
        closeIdleConnections() // What broke this connection, such as a change of the network, may have broken them too.
        sendMessage(listOf("error", it.toString()))
      }
    }
    return { cancellation.complete() }
  }

  fun close() {
    requestThreads.shutdown()
    closeIdleConnections()
  }

  private fun closeIdleConnections() {
    if (client.isInitialized()) client.value.connectionPool().evictAll()
  }

  private fun streamResponse(call: Call, response: Response, maxBytes: Int, sendMessage: (List<Any?>) -> Unit) {
    val headers = response.headers().names().associate { it.lowercase() to response.header(it) }
    sendMessage(listOf("response", response.code().toDouble(), JSONObject(headers).toString()))
    val (input, buffer) = response.body()!!.byteStream() to ByteArray(CHUNK_BYTES)
    var byteCount = 0
    while (byteCount <= maxBytes) {
      val chunk = buffer.copyOf(input.read(buffer).takeIf { it >= 0 } ?: return sendMessage(listOf("done")))
      sendMessage(listOf("chunk", chunk))
      byteCount += chunk.size
    }
    call.cancel() // Closing the response would read on, to keep the connection.
    throw IOException("the response exceeds $maxBytes bytes")
  }
}
