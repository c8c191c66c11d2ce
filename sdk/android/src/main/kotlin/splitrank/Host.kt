package splitrank

import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.RejectedExecutionException
import java.util.concurrent.ScheduledThreadPoolExecutor
import java.util.logging.Logger
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.channels.BufferOverflow
import kotlinx.coroutines.flow.MutableSharedFlow
import org.json.JSONArray
import org.json.JSONObject

private const val STACK_BYTES = 4L shl 20 // QuickJS throws an error at 1 MiB.
private const val EVENT_BUFFER_SIZE = 1024

/** Runs the core on a thread of its own, and passes calls and results between it and the app. */
internal class Host(private val platform: Platform) {
  val events =
    MutableSharedFlow<DeviceEvent>(extraBufferCapacity = EVENT_BUFFER_SIZE, onBufferOverflow = BufferOverflow.DROP_OLDEST)
  val spliceListeners = ConcurrentHashMap<Int, (JSONObject) -> Unit>()
  private val coreThread =
    ScheduledThreadPoolExecutor(1) { task -> Thread(null, task, "splitrank", STACK_BYTES) }.apply {
      removeOnCancelPolicy = true
      executeExistingDelayedTasksAfterShutdownPolicy = false
    }

  // Only `coreThread` accesses these.
  private val operations = lazy { Operations(platform, coreThread, ::deliverMessage) }
  private val engine = lazy { operations.value.let { Engine(::answerCore) } }
  private val results = HashMap<Double, CompletableDeferred<Any?>>()
  private var lastCallId = 0.0
  private var isClosed = false

  /** Return the method's bytes, or else its result as JSON. */
  suspend fun invoke(methodName: String, vararg values: Any): Any? {
    val result = CompletableDeferred<Any?>()
    val isAccepted = submitTask {
      results[++lastCallId] = result
      runCatching { callMethod(lastCallId, methodName, values) }
        .onFailure { results.remove(lastCallId)?.completeExceptionally(it) }
    }
    if (!isAccepted) throw createClosedError()
    return result.await()
  }

  /** Like `invoke`, without a result. A failure becomes an event. */
  fun post(methodName: String, vararg values: Any) {
    submitTask { runCatching { callMethod(0.0, methodName, values) }.onFailure(::emitFailure) }
  }

  /** Release everything after `finishWork`, even if that fails. A second call does nothing. */
  suspend fun close(finishWork: suspend () -> Unit) {
    if (coreThread.isShutdown) return
    try {
      finishWork()
    } finally {
      val completion = CompletableDeferred<Unit>()
      if (submitTask { runCatching(::releaseResources).also { completion.complete(Unit) } }) completion.await()
    }
  }

  private fun releaseResources() {
    if (isClosed) return
    isClosed = true
    coreThread.shutdown()
    results.values.forEach { it.completeExceptionally(createClosedError()) }
    if (operations.isInitialized()) operations.value.close()
    if (engine.isInitialized()) engine.value.close()
  }

  private fun submitTask(task: () -> Unit) = try {
    coreThread.execute(task)
    true
  } catch (_: RejectedExecutionException) {
    false
  }

  private fun callMethod(callId: Double, methodName: String, values: Array<out Any>) {
    if (isClosed) throw createClosedError()
    engine.value.callCore(callId, "invoke", methodName, JSONArray(values.asList()).toString())
  }

  private fun deliverMessage(id: Double, message: List<Any?>) {
    if (!isClosed) runCatching { engine.value.callCore(id, *message.toTypedArray()) }.onFailure(::emitFailure)
  }

  private fun answerCore(values: Array<Any?>): Any? {
    when (values[0]) {
      "resolveCall" -> results.remove(values[1])?.complete(values[2])
      "rejectCall" -> results.remove(values[1])?.completeExceptionally(SplitRankException(values[2] as String))
      "emitEvent" -> events.tryEmit(parseEvent(JSONObject(values[1] as String)))
      "spliceFeed" -> spliceListeners[(values[1] as Double).toInt()]?.invoke(JSONObject(values[2] as String))
      "log" -> Logger.getLogger("splitrank").warning(values[1] as String)
      else -> return operations.value.runOperation(values)
    }
    return null
  }

  private fun emitFailure(error: Throwable) {
    events.tryEmit(DeviceEvent.Failure(error.toString()))
  }

  private fun createClosedError() = SplitRankException("the device is closed")
}
