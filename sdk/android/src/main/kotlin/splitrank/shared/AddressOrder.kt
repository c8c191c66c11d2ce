package splitrank

import java.net.InetAddress

private const val MAX_FAILURE_COUNT = 64

/** An address that has failed follows the host's other ones, so that one that drops packets is not used forever. */
internal class AddressOrder {
  @Volatile private var failures = emptyList<InetAddress>() // Oldest first.

  fun resolveHost(host: String): List<InetAddress> = InetAddress.getAllByName(host).sortedBy(failures::indexOf)

  @Synchronized
  fun recordFailure(address: InetAddress) {
    failures = (failures - address + address).takeLast(MAX_FAILURE_COUNT)
  }
}
