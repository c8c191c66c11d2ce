// These accessors exist in OkHttp 3, 4 and 5, whereas the properties that replace them need OkHttp 4.
@file:Suppress("DEPRECATION", "DEPRECATION_ERROR")

package splitrank

import java.io.IOException
import java.util.concurrent.TimeUnit
import okhttp3.Call
import okhttp3.Callback
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.RequestBody
import okhttp3.Response
import org.json.JSONObject

private const val CHUNK_BYTES = 1 shl 16
private const val MAX_REQUEST_COUNT = 64

/** Streams responses, without a cache. Unlike HttpURLConnection, it never sends the app's cookies. */
internal class HttpClient {
  // The core has the timeouts.
  private val client = OkHttpClient.Builder()
    .followRedirects(false)
    .connectTimeout(0, TimeUnit.SECONDS)
    .readTimeout(0, TimeUnit.SECONDS)
    .writeTimeout(0, TimeUnit.SECONDS)
    .build()
    .apply { dispatcher().maxRequestsPerHost = MAX_REQUEST_COUNT }
  private val redirectedClient = client.newBuilder().followRedirects(true).build()

  fun sendRequest(
    url: String,
    method: String,
    headers: Map<String, String>,
    body: ByteArray?,
    followsRedirects: Boolean,
    sendMessage: (List<Any?>) -> Unit,
  ): Call {
    val request = Request.Builder().url(url).method(method, body?.let { RequestBody.create(null, it) })
    headers.forEach { (name, value) -> request.header(name, value) }
    val call = (if (followsRedirects) redirectedClient else client).newCall(request.build())
    call.enqueue(object : Callback {
      override fun onFailure(call: Call, e: IOException) = sendMessage(listOf("error", e.toString()))

      override fun onResponse(call: Call, response: Response) = try {
        response.use { streamResponse(it, sendMessage) }
      } catch (error: IOException) {
        onFailure(call, error)
      }
    })
    return call
  }

  fun close() {
    client.dispatcher().executorService().shutdown()
    client.connectionPool().evictAll()
  }

  private fun streamResponse(response: Response, sendMessage: (List<Any?>) -> Unit) {
    val headers = response.headers().names().associate { it.lowercase() to response.header(it) }
    sendMessage(listOf("response", response.code().toDouble(), JSONObject(headers).toString()))
    val (input, buffer) = response.body()!!.byteStream() to ByteArray(CHUNK_BYTES)
    while (true) sendMessage(listOf("chunk", buffer.copyOf(input.read(buffer).takeIf { it >= 0 } ?: break)))
    sendMessage(listOf("done"))
  }
}
