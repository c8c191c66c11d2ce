// A complete feed in Jetpack Compose. The app opens one device: `Device.open(context, DeviceOptions(gateways, token))`.
package splitrank.example

import android.graphics.BitmapFactory
import androidx.compose.foundation.Image
import androidx.compose.foundation.clickable
import androidx.compose.foundation.layout.*
import androidx.compose.foundation.lazy.grid.*
import androidx.compose.material3.Text
import androidx.compose.runtime.*
import androidx.compose.ui.Modifier
import androidx.compose.ui.graphics.ImageBitmap
import androidx.compose.ui.graphics.asImageBitmap
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.withContext
import splitrank.*

/** Keep `feed`, from `device.openFeed()`, in a ViewModel, which closes it. */
@Composable
fun FeedScreen(device: Device, feed: Feed, openProduct: (String) -> Unit) {
  val tiles by feed.tiles.collectAsState()
  val grid = rememberLazyGridState()
  DisposableEffect(feed) {
    feed.setFocused(true)
    onDispose { feed.setFocused(false) }
  }
  LaunchedEffect(feed) {
    snapshotFlow { grid.layoutInfo }.collect { layout ->
      val cells = layout.visibleItemsInfo.map { Cell(it.key as String, it.offset.y, it.size.height) }
      feed.recordLayout(cells, layout.viewportSize.height)
    }
  }
  LazyVerticalGrid(GridCells.Fixed(2), Modifier.fillMaxSize(), grid) {
    items(tiles, key = Tile::key) { tile ->
      Column(Modifier.clickable { feed.recordTap(tile).also { openProduct(tile.itemId) } }) {
        TilePicture(device, tile)
        Text(listOf(tile.label, tile.title, "${tile.price} ${tile.currency}").filter(String::isNotEmpty).joinToString("\n"))
      }
    }
  }
}

@Composable
private fun TilePicture(device: Device, tile: Tile) {
  val bitmap by produceState<ImageBitmap?>(null, tile) {
    val bytes = device.readPicture(tile) ?: return@produceState
    value = withContext(Dispatchers.Default) { BitmapFactory.decodeByteArray(bytes, 0, bytes.size)?.asImageBitmap() }
  }
  Box(Modifier.fillMaxWidth().aspectRatio(0.75f)) { bitmap?.let { Image(it, null, Modifier.fillMaxSize()) } }
}
