package splitrank

import java.io.File
import kotlinx.coroutines.flow.Flow

/** `networkName` is any text that differs between networks, or empty while offline. It stays on the device. */
data class AppState(val isInForeground: Boolean, val networkName: String, val isMetered: Boolean)

/** What the operating system supplies. An app passes an `AndroidPlatform`. */
interface Platform {
  /** Backups must leave it out. */
  val dataDirectory: File

  /** It changes with each boot. Empty if the system withholds it. */
  val bootId: String

  /** The current state, and then each change. */
  val appStates: Flow<AppState>

  /** Return the seconds since boot, including sleep. */
  fun getUptime(): Double

  fun syncDirectory(directory: File)
}
