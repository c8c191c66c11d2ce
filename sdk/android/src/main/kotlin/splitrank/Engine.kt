package splitrank

/** One QuickJS runtime. Create, call and close it on one thread. A value is a Double, String, ByteArray or null. */
internal class Engine(private val onCall: (Array<Any?>) -> Any?) {
  private val pointer = createEngine(javaClass.getResourceAsStream("/splitrank/core.qbc")!!.use { it.readBytes() })

  fun callCore(vararg values: Any?) = callEngine(pointer, values)

  fun close() = destroyEngine(pointer)

  @Suppress("unused") // engine.c calls it.
  private fun callHost(values: Array<Any?>): Any? = onCall(values)

  private external fun createEngine(bytecode: ByteArray): Long

  private external fun callEngine(pointer: Long, values: Array<out Any?>)

  private external fun destroyEngine(pointer: Long)

  private companion object {
    init {
      System.loadLibrary("splitrank")
    }
  }
}
