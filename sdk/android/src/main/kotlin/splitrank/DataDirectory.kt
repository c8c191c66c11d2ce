package splitrank

import java.io.File
import java.io.FileOutputStream
import java.io.IOException
import java.io.RandomAccessFile
import java.util.Collections

private val lockedDirectories = Collections.synchronizedSet(HashSet<File>())

/** The files of one device. The core decides their content, and makes commits atomic. */
internal class DataDirectory(private val platform: Platform) {
  private val root = platform.dataDirectory.also(::createDirectory).canonicalFile
  private val lockFile = lockDirectory()

  fun listFiles(directory: String): List<String> = File(root, directory).list()?.asList().orEmpty()

  /** Return null only for a file that does not exist. */
  fun readFile(directory: String, name: String) = File(root, "$directory/$name").takeIf(File::exists)?.readBytes()

  /** Replace each file atomically, and return once all are durable. */
  fun writeFiles(directory: String, contents: List<Pair<String, ByteArray>>) {
    val parent = File(root, directory).also(::createDirectory)
    val temporary = File(parent, "temporary")
    for ((name, content) in contents) {
      FileOutputStream(temporary).use {
        it.write(content)
        it.fd.sync()
      }
      if (!temporary.renameTo(File(parent, name))) throw IOException("cannot rename $temporary to $name")
    }
    platform.syncDirectory(parent)
  }

  fun deleteFiles(directory: String, names: List<String>) = names.forEach { File(root, "$directory/$it").delete() }

  fun hasMarker(name: String) = File(root, name).exists()

  /** The core's next commit reports a failure of the disk. */
  fun setMarker(name: String, isSet: Boolean) {
    runCatching { if (isSet) File(root, name).createNewFile() else File(root, name).delete() }
  }

  fun close() {
    lockFile.close()
    lockedDirectories.remove(root)
  }

  /** Closing any descriptor of a file releases the process's lock on it, so the set is checked first. */
  private fun lockDirectory(): RandomAccessFile {
    if (!lockedDirectories.add(root)) throw SplitRankException("another Device has $root open")
    var file: RandomAccessFile? = null
    try {
      file = RandomAccessFile(File(root, "lock"), "rw")
      file.channel.tryLock() ?: throw SplitRankException("another Device has $root open")
      return file
    } catch (error: Exception) {
      file?.close()
      lockedDirectories.remove(root)
      throw error
    }
  }

  private fun createDirectory(directory: File) {
    if (directory.mkdirs()) platform.syncDirectory(directory.absoluteFile.parentFile!!)
  }
}
