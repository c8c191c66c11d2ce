package splitrank

import android.net.ConnectivityManager
import android.net.Uri
import android.os.Handler
import android.os.Looper
import android.os.SystemClock
import android.provider.Settings
import expo.modules.kotlin.Promise
import expo.modules.kotlin.exception.Exceptions
import expo.modules.kotlin.modules.Module
import expo.modules.kotlin.modules.ModuleDefinition

/** src/native-module.ts declares the interface. The manifest of expo-network has ACCESS_NETWORK_STATE. */
class SplitRankModule : Module() {
  private val context get() = appContext.reactContext ?: throw Exceptions.ReactContextLost()
  private val sockets = UdpSockets { sendEvent("onSocketEvent", it) }

  override fun definition() = ModuleDefinition {
    Name("SplitRank")
    Events("onSocketEvent")
    Function("getNoBackupDirectory") { Uri.fromFile(context.noBackupFilesDir).toString() }
    Function("isNetworkMetered") { context.getSystemService(ConnectivityManager::class.java).isActiveNetworkMetered }
    Function("getUptime") { SystemClock.elapsedRealtime() / 1000.0 }
    Function("getBootId") { Settings.Global.getString(context.contentResolver, Settings.Global.BOOT_COUNT) ?: "" }
    AsyncFunction("sleep") { delayMs: Double, promise: Promise ->
      Handler(Looper.getMainLooper()).postDelayed({ promise.resolve() }, delayMs.toLong())
    }
    Function("encrypt") { key: ByteArray, nonce: ByteArray, plaintext: ByteArray, associatedData: ByteArray ->
      AesGcm.encrypt(key, nonce, plaintext, associatedData)
    }
    Function("decrypt") { key: ByteArray, nonce: ByteArray, ciphertext: ByteArray, associatedData: ByteArray ->
      AesGcm.decrypt(key, nonce, ciphertext, associatedData)
    }
    Function("openSocket") { socketId: Int, host: String, port: Int -> sockets.openSocket(socketId, host, port) }
    Function("sendDatagram") { socketId: Int, datagram: ByteArray -> sockets.sendDatagram(socketId, datagram) }
    Function("closeSocket") { socketId: Int -> sockets.closeSocket(socketId) }
    OnDestroy { sockets.closeAllSockets() }
  }
}
