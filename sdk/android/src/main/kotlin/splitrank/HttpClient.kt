// These accessors exist in OkHttp 3, 4 and 5, whereas the properties that replace them need OkHttp 4.
@file:Suppress("DEPRECATION", "DEPRECATION_ERROR")

package splitrank

import java.io.IOException
import java.util.concurrent.Executors
import java.util.concurrent.TimeUnit
import kotlinx.coroutines.Job
import okhttp3.Call
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.RequestBody
import okhttp3.Response
import org.json.JSONObject

private const val CHUNK_BYTES = 1 shl 16

/** Streams responses, without a cache. Unlike HttpURLConnection, it never sends the app's cookies. */
internal class HttpClient {
  private val requestThreads = Executors.newCachedThreadPool { Thread(it, "splitrank-http") }

  // A request's thread builds it, because loading the trusted certificates would delay events. The core has the timeouts.
  private val client = lazy {
    OkHttpClient.Builder()
      .followRedirects(false)
      .connectTimeout(0, TimeUnit.SECONDS)
      .readTimeout(0, TimeUnit.SECONDS)
      .writeTimeout(0, TimeUnit.SECONDS)
      .build()
  }
  private val redirectedClient by lazy { client.value.newBuilder().followRedirects(true).build() }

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
      runCatching {
        val request = Request.Builder().url(url).method(method, body?.let { RequestBody.create(null, it) })
        headers.forEach { (name, value) -> request.header(name, value) }
        val call = (if (followsRedirects) redirectedClient else client.value).newCall(request.build())
        cancellation.invokeOnCompletion { call.cancel() }
        call.execute().use { streamResponse(call, it, maxBytes, sendMessage) }
      }.onFailure { sendMessage(listOf("error", it.toString())) }
    }
    return { cancellation.complete() }
  }

  fun close() {
    requestThreads.shutdown()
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
