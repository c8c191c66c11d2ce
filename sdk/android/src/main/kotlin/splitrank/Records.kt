package splitrank

import org.json.JSONArray
import org.json.JSONObject

class SplitRankException(message: String) : Exception(message)

/** Prices are decimal strings, and times are Unix seconds. */
class Tile internal constructor(json: JSONObject) {
  internal val handle: String = json.getString("handle")

  /** Unique in a `Feed`, where a later session may repeat an item. */
  val key: String = json.getString("key")
  val itemId: String = json.getString("itemId")
  val title: String = json.getString("title")
  val category: String = json.getString("category")
  val brand: String = json.getString("brand")
  val url: String = json.getString("url")
  val attributes: Map<String, String> = json.getJSONObject("attributes").toStringMap()

  /** Load it only if `canShowImage`, because the request reveals the tile. `Device.readPicture` makes none. */
  val image: String = json.getString("image")
  val canShowImage: Boolean = json.getBoolean("canShowImage")

  /** Of the campaign that placed this tile, such as "Sponsored". The app must display it. */
  val label: String = json.getString("label")

  /** `salePrice` if a sale is running, and otherwise `regularPrice`. */
  val price: String = json.getString("price")
  val regularPrice: String = json.getString("regularPrice")
  val salePrice: String = json.getString("salePrice")
  val saleEndTime: Double? = if (json.isNull("saleEndTime")) null else json.getDouble("saleEndTime")
  val currency: String = json.getString("currency")

  /** When the price was last known to be current. */
  val priceTime: Double = json.getDouble("priceTime")

  /** False for the server's order. */
  val isReranked: Boolean = json.getBoolean("isReranked")

  override fun equals(other: Any?) = other is Tile && other.handle == handle

  override fun hashCode() = handle.hashCode()
}

class DeviceStatus internal constructor(json: JSONObject) {
  val isInSession: Boolean = json.getBoolean("isInSession")
  val isSyncFailing: Boolean = json.getBoolean("isSyncFailing")

  /** 0 before the first sync. */
  val modelVersion: Long = json.getLong("modelVersion")
  val libraryFraction: Double = json.getDouble("libraryFraction")
  val experimentArms: Map<String, String> = json.getJSONObject("experimentArms").toStringMap()
  val queuedUploadCount: Int = json.getInt("queuedUploadCount")
  val pendingUploadCount: Int = json.getInt("pendingUploadCount")

  /** Why this session would create no upload, such as "noConsent" or "budgetSpent". */
  val uploadBlocker: String? = json.opt("uploadBlocker") as String?
}

class PersonalSlateStatus internal constructor(json: JSONObject) {
  /** For the shop's backend. Empty without consent, and from `reset` until the next token. */
  val cursor: String = json.getString("cursor")
  val itemCount: Int = json.getInt("itemCount")
  val needsRenewal: Boolean = json.getBoolean("needsRenewal")
}

sealed interface DeviceEvent {
  data class Install(val modelVersion: Long) : DeviceEvent

  data class UploadQueued(val uploadId: String) : DeviceEvent

  data class UploadAcknowledged(val uploadId: String) : DeviceEvent

  data class UploadRefused(val uploadId: String, val code: String) : DeviceEvent

  data class UploadOutcome(val uploadId: String, val status: String, val version: Long) : DeviceEvent

  data class ConsentChanged(val hasConsent: Boolean) : DeviceEvent

  data object PreviewsArrived : DeviceEvent

  /** Pass a new token to `Device.setToken`. */
  data object TokenRefused : DeviceEvent

  /** A failed request or commit, which the device repeats, or a bad argument of a function that does not suspend. */
  data class Failure(val message: String) : DeviceEvent
}

internal fun parseEvent(json: JSONObject): DeviceEvent = with(json) {
  when (getString("type")) {
    "install" -> DeviceEvent.Install(getLong("modelVersion"))
    "queued" -> DeviceEvent.UploadQueued(getString("uploadId"))
    "acknowledged" -> DeviceEvent.UploadAcknowledged(getString("uploadId"))
    "refused" -> DeviceEvent.UploadRefused(getString("uploadId"), getString("code"))
    "outcome" -> DeviceEvent.UploadOutcome(getString("uploadId"), getString("status"), getLong("version"))
    "consent" -> DeviceEvent.ConsentChanged(getBoolean("hasConsent"))
    "previews" -> DeviceEvent.PreviewsArrived
    "tokenRefused" -> DeviceEvent.TokenRefused
    else -> DeviceEvent.Failure(getString("error"))
  }
}

internal fun parseTiles(json: JSONArray) = List(json.length()) { Tile(json.getJSONObject(it)) }

internal fun JSONObject.toStringMap() = keys().asSequence().map { "$it" }.associateWith(::getString)
