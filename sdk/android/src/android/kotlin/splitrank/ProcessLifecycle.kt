package splitrank

import android.content.Context
import androidx.lifecycle.Lifecycle
import androidx.lifecycle.ProcessLifecycleOwner
import kotlinx.coroutines.flow.map

/** Open the app's device, whose sessions follow the lifecycle of the process. */
suspend fun Device.Companion.open(context: Context, options: DeviceOptions): Device {
  val states = ProcessLifecycleOwner.get().lifecycle.currentStateFlow
  return open(AndroidPlatform(context, states.map { it.isAtLeast(Lifecycle.State.STARTED) }), options)
}
