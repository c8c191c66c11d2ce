package splitrank

import org.json.JSONArray
import org.json.JSONObject

/** A null field has the default of the TypeScript SDK, whose guide describes them all. */
data class DeviceOptions(
  val gateways: List<String>,
  val token: String,
  /** The app owns this setting and passes it at every start. Without it, queued uploads are deleted. */
  val hasConsent: Boolean = false,
  val minSessionMs: Int? = null,
  val maxLibraryItemCount: Int? = null,
  val maxLibraryBytes: Int? = null,
  val meteredDailyPackBytes: Int? = null,
  val imagePolicy: Map<String, Any> = emptyMap(),
  val privacyLimits: Map<String, Any> = emptyMap(),
) {
  internal fun formatJson(): JSONObject = JSONObject()
    .put("gateways", JSONArray(gateways))
    .put("token", token)
    .put("hasConsent", hasConsent)
    .putOpt("minSessionMs", minSessionMs)
    .putOpt("maxLibraryItemCount", maxLibraryItemCount)
    .putOpt("maxLibraryBytes", maxLibraryBytes)
    .putOpt("meteredDailyPackBytes", meteredDailyPackBytes)
    .put("imagePolicy", JSONObject(imagePolicy))
    .put("privacyLimits", JSONObject(privacyLimits))

  /** It omits the token. */
  override fun toString() = "DeviceOptions(gateways=$gateways, hasConsent=$hasConsent)"
}

/** An item that the app names. The other fields serve if the device does not hold it. */
data class GivenItem(val itemId: String, val category: String? = null, val brand: String? = null, val price: String? = null) {
  internal fun formatJson(): JSONObject =
    JSONObject().put("itemId", itemId).putOpt("category", category).putOpt("brand", brand).putOpt("price", price)
}

/** A feed with its own shown items. An item must match one value of each list, and null allows any. */
data class Surface(
  val name: String,
  val categories: List<String>? = null,
  val brands: List<String>? = null,
  val minPrice: String? = null,
  val maxPrice: String? = null,
  val attributes: Map<String, List<String>>? = null,
) {
  internal fun formatJson(): JSONObject {
    val filter = JSONObject()
      .putOpt("category", categories?.let(::JSONArray))
      .putOpt("brand", brands?.let(::JSONArray))
      .putOpt("minPrice", minPrice)
      .putOpt("maxPrice", maxPrice)
      .putOpt("attributes", attributes?.mapValues { JSONArray(it.value) }?.let(::JSONObject))
    return JSONObject().put("name", name).put("filter", filter)
  }
}
