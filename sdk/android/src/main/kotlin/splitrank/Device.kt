package splitrank

import java.util.concurrent.atomic.AtomicInteger
import kotlin.time.Duration
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.cancel
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.launch
import kotlinx.coroutines.withContext
import org.json.JSONArray
import org.json.JSONObject

/**
 * One app installation. Keep one for the life of the process. Calls take effect in their order, on a thread of the
 * device's own, so none blocks its caller. Cancelling a coroutine does not undo its call.
 */
class Device private constructor(internal val host: Host) {
  private val scope = CoroutineScope(Dispatchers.Default)
  private val lastFeedId = AtomicInteger()

  /** Collect it from the start, because it replays nothing. */
  val events: Flow<DeviceEvent> get() = host.events

  /** Open the home feed or `surface`. From then on, the device has a session while the app is in the foreground. */
  fun openFeed(columnCount: Int = 2, surface: Surface? = null) =
    Feed(host, lastFeedId.incrementAndGet(), columnCount, surface)

  /** For an app that uses `getNextTiles` without `openFeed`: call it when the feed first appears. */
  fun enableSessions() = host.post("enableSessions")

  suspend fun getStatus() = DeviceStatus(JSONObject(host.invoke("getStatus") as String))

  /** Return true once the device holds items, or false after `timeout`. */
  suspend fun waitForSlate(timeout: Duration) = host.invoke("waitForSlate", timeout.inWholeMilliseconds) == "true"

  /** Return the best `count` tiles not yet returned in this session. */
  suspend fun getNextTiles(count: Int) = queryTiles("getNextTiles", count)

  /** Return `items`, such as search results, in the shopper's order. With `orderWeight` 0, their given order has no effect. */
  suspend fun <T> rankItems(items: List<T>, orderWeight: Double? = null, describeItem: (T) -> GivenItem): List<T> {
    val options = JSONObject().putOpt("orderWeight", orderWeight)
    val indexes = JSONArray(host.invoke("rankItems", formatItems(items.map(describeItem)), options) as String)
    return List(indexes.length()) { items[indexes.getInt(it)] }
  }

  /** Return up to `count` alternatives to `item`. It records no view. */
  suspend fun getSimilarTiles(item: GivenItem, count: Int = 10) = queryTiles("getSimilarTiles", item.formatJson(), count)

  /** Return up to `count` items of other categories that go with `items`, such as those of a cart. */
  suspend fun getComplementaryTiles(items: List<GivenItem>, count: Int = 10) =
    queryTiles("getComplementaryTiles", formatItems(items), count)

  /** Return `tile` with its current price and text, or null if it must no longer be shown. */
  suspend fun refreshTile(tile: Tile): Tile? =
    (host.invoke("refreshTile", tile.handle) as String).takeIf { it != "null" }?.let { Tile(JSONObject(it)) }

  /** Return the encoded photo if the device holds it, or else the preview, or null. It makes no request. */
  suspend fun readPicture(tile: Tile) = host.invoke("readPicture", tile.handle) as? ByteArray

  /** For development: list what favours `tile`. It reveals behaviour, so never send it. */
  suspend fun explainTile(tile: Tile): List<String> =
    JSONArray(host.invoke("explainTile", tile.handle) as String).run { List(length(), ::getString) }

  fun recordTap(tile: Tile) = host.post("recordTap", tile.handle)

  fun recordSkip(tile: Tile) = host.post("recordSkip", tile.handle)

  fun recordDwell(tile: Tile, dwell: Duration) = host.post("recordDwell", tile.handle, dwell.inWholeMilliseconds)

  fun recordView(item: GivenItem) = host.post("recordView", item.itemId, item.formatJson())

  fun recordSearchClick(item: GivenItem) = host.post("recordSearchClick", item.itemId, item.formatJson())

  fun recordCartAddition(item: GivenItem) = host.post("recordCartAddition", item.itemId, item.formatJson())

  fun recordOrder(itemId: String) = host.post("recordOrder", itemId)

  fun hideItem(itemId: String) = host.post("hideItem", itemId)

  fun unhideItem(itemId: String) = host.post("unhideItem", itemId)

  /** On a product page, pass the JSON list of related items as the shop's backend got it. */
  fun setRelatedItems(itemJson: String) = host.post("setRelatedItems", itemJson)

  /** Read it after each `DeviceEvent.Install`, and fetch a slate if it `needsRenewal`. */
  suspend fun getPersonalSlateStatus() = PersonalSlateStatus(JSONObject(host.invoke("getPersonalSlateStatus") as String))

  /** Pass the text from the shop's backend. Return false, and ignore it, unless it was fetched with the current cursor. */
  suspend fun setPersonalSlate(slate: String) = host.invoke("setPersonalSlate", slate) == "true"

  /** Sync once outside a session, for example from a periodic job. Never call it because of an event. */
  fun requestSync() = host.post("requestSync")

  /** Withdrawal deletes queued uploads. Events from before a grant are never trained on. */
  suspend fun setConsent(hasConsent: Boolean) {
    host.invoke("setConsent", hasConsent)
  }

  /** Call it at logout, and then `setToken`. It erases behaviour and queued uploads, or throws. */
  suspend fun reset() {
    host.invoke("reset")
  }

  /** A token of another identity also has the effect of `reset`. */
  suspend fun setToken(token: String) {
    host.invoke("setToken", token)
  }

  /** End the session and finish pending writes. Queued uploads stay in storage. */
  suspend fun close() = withContext(NonCancellable) {
    scope.cancel()
    host.close { host.invoke("close") }
  }

  private suspend fun queryTiles(methodName: String, vararg values: Any) =
    parseTiles(JSONArray(host.invoke(methodName, *values) as String))

  companion object {
    /** Load the stored model and items. It needs no network. */
    suspend fun open(platform: Platform, options: DeviceOptions): Device {
      val device = Device(Host(platform))
      try {
        // Android answers these two through another process.
        val (bootId, state) = withContext(Dispatchers.IO) { platform.bootId to platform.appStates.first() }
        device.host.invoke("open", options.formatJson().put("bootId", bootId), state.formatJson())
      } catch (error: Throwable) {
        withContext(NonCancellable) { device.host.close {} }
        throw error
      }
      device.scope.launch { platform.appStates.collect { device.host.post("setAppState", it.formatJson()) } }
      return device
    }
  }
}

private fun formatItems(items: List<GivenItem>) = JSONArray(items.map(GivenItem::formatJson))

private fun AppState.formatJson() =
  JSONObject().put("isInForeground", isInForeground).put("networkName", networkName).put("isMetered", isMetered)
