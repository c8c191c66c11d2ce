package splitrank

import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.StateFlow
import kotlinx.coroutines.flow.asStateFlow
import org.json.JSONArray
import org.json.JSONObject

/** Where the tile with `key` is, in pixels from the top of the list's viewport. */
data class Cell(val key: String, val top: Int, val height: Int)

/** One list on the screen. It keeps its tiles current, and turns the list's scrolling into skips and dwells. */
class Feed internal constructor(private val host: Host, private val id: Int, columnCount: Int, surface: Surface?) :
  AutoCloseable {
  private val currentTiles = MutableStateFlow(emptyList<Tile>())

  /** It starts with two rows. A tile never moves: it is replaced when it changes, and removed when it is unavailable. */
  val tiles: StateFlow<List<Tile>> = currentTiles.asStateFlow()

  init {
    require(columnCount >= 1) { "columnCount must be at least 1, got $columnCount" }
    host.spliceListeners[id] = { splice ->
      val previous = currentTiles.value
      currentTiles.value = previous.take(splice.getInt("start")) +
        parseTiles(splice.getJSONArray("tiles")) + previous.drop(splice.getInt("end"))
    }
    host.post("openFeed", id, columnCount, surface?.formatJson() ?: JSONObject.NULL)
  }

  /** Call it whenever the list is laid out or scrolls, with its tiles on the screen. It appends rows as they are needed. */
  fun recordLayout(cells: List<Cell>, viewportHeight: Int) {
    val json = JSONArray(cells.map { JSONObject().put("key", it.key).put("top", it.top).put("height", it.height) })
    callFeed("recordLayout", json, viewportHeight)
  }

  fun recordTap(tile: Tile) = callFeed("recordTap", tile.key)

  /** Remove the item's tiles, and leave it out of later ones. */
  fun hideTile(tile: Tile) = callFeed("hideItem", tile.itemId)

  /** Pass false while another screen covers the list, so that this time is no dwell. */
  fun setFocused(isFocused: Boolean) = callFeed("setFocused", isFocused)

  /** Replace all tiles, as for a pull to refresh. */
  fun restart() = callFeed("restart")

  override fun close() {
    host.spliceListeners.remove(id)
    host.post("closeFeed", id)
  }

  private fun callFeed(methodName: String, vararg values: Any) = host.post("callFeed", id, methodName, *values)
}
