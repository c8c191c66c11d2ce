package splitrank

import android.content.Context
import android.net.ConnectivityManager
import android.net.LinkProperties
import android.net.Network
import android.net.NetworkCapabilities
import android.net.NetworkRequest
import android.os.SystemClock
import android.provider.Settings
import android.system.Os
import android.system.OsConstants
import java.io.File
import kotlinx.coroutines.channels.awaitClose
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.callbackFlow
import kotlinx.coroutines.flow.combine
import kotlinx.coroutines.flow.conflate
import kotlinx.coroutines.flow.distinctUntilChanged

/** `isInForeground` has the state of the whole app, and then each change. `Device.open(context, options)` supplies it. */
class AndroidPlatform(context: Context, isInForeground: Flow<Boolean>) : Platform {
  private val appContext = context.applicationContext
  private val connectivity = appContext.getSystemService(ConnectivityManager::class.java)

  // Each signals that some network has changed, which may have changed the active one.
  private val networkChanges = callbackFlow {
    val callback = object : ConnectivityManager.NetworkCallback() {
      override fun onLost(network: Network) = signalChange()

      override fun onCapabilitiesChanged(network: Network, capabilities: NetworkCapabilities) = signalChange()

      override fun onLinkPropertiesChanged(network: Network, properties: LinkProperties) = signalChange()

      fun signalChange() {
        trySend(Unit)
      }
    }
    callback.signalChange()
    connectivity.registerNetworkCallback(NetworkRequest.Builder().build(), callback)
    awaitClose { connectivity.unregisterNetworkCallback(callback) }
  }.conflate()

  override val dataDirectory get() = File(appContext.noBackupFilesDir, "splitrank")
  override val bootId get() = Settings.Global.getString(appContext.contentResolver, "boot_count") ?: ""
  override val appStates = combine(isInForeground, networkChanges) { isVisible, _ ->
    val properties = connectivity.getLinkProperties(connectivity.activeNetwork)
    val networkName = properties?.run { "$interfaceName $linkAddresses" } ?: ""
    AppState(isVisible, networkName, connectivity.isActiveNetworkMetered)
  }.distinctUntilChanged()

  override fun getUptime() = SystemClock.elapsedRealtime() / 1000.0

  override fun syncDirectory(directory: File) {
    val descriptor = Os.open(directory.path, OsConstants.O_RDONLY, 0)
    try {
      Os.fsync(descriptor)
    } finally {
      Os.close(descriptor)
    }
  }
}
