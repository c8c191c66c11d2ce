// An app on a JVM for tests/native, whose fixtures/native_app.py describes the commands. Usage: DriverKt DATA_DIRECTORY
import java.io.File
import java.lang.management.ManagementFactory
import java.nio.channels.FileChannel
import java.util.Base64
import kotlin.system.exitProcess
import kotlin.time.Duration.Companion.milliseconds
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.MutableSharedFlow
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import org.json.JSONArray
import org.json.JSONObject
import splitrank.*

private class LinuxPlatform(override val dataDirectory: File) : Platform {
  override val bootId = "boot"
  override val appStates = MutableSharedFlow<AppState>(replay = 1, extraBufferCapacity = 64)

  override fun getUptime() = System.nanoTime() / 1e9

  override fun syncDirectory(directory: File) = FileChannel.open(directory.toPath()).use { it.force(true) }
}

private fun JSONObject.getStrings(name: String) = getJSONArray(name).run { List(length(), ::getString) }

private fun JSONObject.getObjects(name: String) = getJSONArray(name).run { List(length(), ::getJSONObject) }

private fun JSONObject.getFields(name: String) =
  optJSONObject(name)?.run { keys().asSequence().associate { "$it" to get("$it") } }.orEmpty()

/** Return the public properties of `record`. */
private fun formatFields(record: Any) = JSONObject().apply {
  for (getter in record.javaClass.declaredMethods) {
    val name = Regex("get(\\w+)|(is\\w+)").matchEntire(getter.name)?.groupValues?.run { get(1) + get(2) } ?: continue
    val value = getter.invoke(record)
    put(name.replaceFirstChar(Char::lowercase), if (value is Map<*, *>) JSONObject(value) else value)
  }
}

private class App(private val platform: LinuxPlatform, private val scope: CoroutineScope) {
  private lateinit var device: Device
  private lateinit var feed: Feed
  private val tiles = ArrayList<Tile>()

  suspend fun runCommand(command: JSONObject): Any? {
    val (count, text) = command.optInt("count") to command.optString("text")
    fun getTile() = tiles[command.getInt("tile")]
    fun getItems() = command.getObjects("items").map { GivenItem(it.getString("itemId"), it.opt("category") as String?) }
    when (val name = command.getString("name")) {
      "open" -> openDevice(command.getJSONObject("options"))
      // The test puts another script first on the class path.
      "callScript" -> return JSONArray("[${device.host.invoke(command.getString("function"), text)}]").get(0)
      "setAppState" -> with(command.getJSONObject("state")) {
        platform.appStates.emit(AppState(getBoolean("isInForeground"), getString("networkName"), getBoolean("isMetered")))
      }
      "enableSessions" -> device.enableSessions()
      "getStatus" -> return formatFields(device.getStatus())
      "waitForSlate" -> return device.waitForSlate(count.milliseconds)
      "getNextTiles" -> return addTiles(device.getNextTiles(count))
      "refreshTile" -> return addTiles(listOfNotNull(device.refreshTile(getTile())))
      "readPicture" -> return device.readPicture(getTile())?.let(Base64.getEncoder()::encodeToString)
      "explainTile" -> return JSONArray(device.explainTile(getTile()))
      "recordTap" -> device.recordTap(getTile())
      "recordSkip" -> device.recordSkip(getTile())
      "recordDwell" -> device.recordDwell(getTile(), count.milliseconds)
      "recordView" -> device.recordView(getItems()[0])
      "recordSearchClick" -> device.recordSearchClick(getItems()[0])
      "recordCartAddition" -> device.recordCartAddition(getItems()[0])
      "rankItems" -> return JSONArray(device.rankItems(getItems(), orderWeight = 0.0) { it }.map(GivenItem::itemId))
      "getSimilarTiles" -> return addTiles(device.getSimilarTiles(getItems()[0], count))
      "getComplementaryTiles" -> return addTiles(device.getComplementaryTiles(getItems(), count))
      "recordOrder" -> device.recordOrder(text)
      "hideItem" -> device.hideItem(text)
      "unhideItem" -> device.unhideItem(text)
      "setRelatedItems" -> device.setRelatedItems(text)
      "getPersonalSlateStatus" -> return formatFields(device.getPersonalSlateStatus())
      "setPersonalSlate" -> return device.setPersonalSlate(text)
      "requestSync" -> device.requestSync()
      "setConsent" -> device.setConsent(command.getBoolean("flag"))
      "reset" -> device.reset()
      "setToken" -> device.setToken(text)
      "close" -> device.close()
      "timeEvents" -> return JSONArray(timeEvents(count))
      "openFeed" -> {
        val surface = command.optJSONObject("surface")?.run {
          Surface(getString("name"), getStrings("categories"), maxPrice = getString("maxPrice"))
        }
        feed = device.openFeed(count, surface)
        scope.launch { feed.tiles.collect { println(JSONObject().put("feed", addTiles(it))) } }
      }
      "recordLayout" ->
        feed.recordLayout(command.getObjects("cells").map { Cell(it.getString("key"), it.getInt("top"), it.getInt("height")) }, count)
      "recordFeedTap" -> feed.recordTap(getTile())
      "hideTile" -> feed.hideTile(getTile())
      "setFocused" -> feed.setFocused(command.getBoolean("flag"))
      "restart" -> feed.restart()
      "closeFeed" -> feed.close()
      else -> error("unknown command $name")
    }
    return null
  }

  private suspend fun openDevice(json: JSONObject) {
    val options = DeviceOptions(
      json.getStrings("gateways"),
      json.getString("token"),
      json.getBoolean("hasConsent"),
      minSessionMs = json.getInt("minSessionMs"),
      imagePolicy = json.getFields("imagePolicy"),
      privacyLimits = json.getFields("privacyLimits"),
    )
    device = Device.open(platform, options)
    scope.launch(start = CoroutineStart.UNDISPATCHED) { device.events.collect { println(JSONObject().put("event", "$it")) } }
  }

  private fun addTiles(added: List<Tile>) =
    JSONArray(added.map { formatFields(it).put("index", tiles.size).apply { tiles.add(it) } })

  /** Return the milliseconds from each event to the next two tiles: elapsed, and of CPU on the app's and the core's thread. */
  private suspend fun timeEvents(eventCount: Int): List<JSONArray> {
    val threads = listOf(Thread.currentThread(), Thread.getAllStackTraces().keys.single { it.name == "splitrank" })
    fun getCpuTime() = threads.sumOf { ManagementFactory.getThreadMXBean().getThreadCpuTime(it.threadId()) }
    var latest = device.getNextTiles(2)
    return List(eventCount) { index ->
      delay(16)
      val (startCpuTime, startTime) = getCpuTime() to System.nanoTime()
      if (index % 11 == 10) device.recordTap(latest[0])
      else device.recordDwell(latest[0], (if (index % 8 == 3) 6000 else 700).milliseconds)
      latest = device.getNextTiles(2)
      JSONArray(listOf((System.nanoTime() - startTime) / 1e6, (getCpuTime() - startCpuTime) / 1e6))
    }
  }
}

fun main(arguments: Array<String>): Unit = runBlocking {
  val app = App(LinuxPlatform(File(arguments[0])), this)
  while (true) {
    val command = JSONObject(withContext(Dispatchers.IO) { readlnOrNull() } ?: exitProcess(0))
    launch {
      val answer = JSONObject().put("id", command.getInt("id"))
      runCatching { app.runCommand(command) }.fold({ answer.put("result", it ?: JSONObject.NULL) }, { answer.put("error", "$it") })
      println(answer)
    }
  }
}
