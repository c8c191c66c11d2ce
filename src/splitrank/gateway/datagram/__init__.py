"""The datagram transport. docs/contributor/datagrams.md specifies it.

Each stage of a round is one call of a kernel for all of the round's packets. The interpreter applies the
round's budget, words refusals, and keeps the requests whose reply must wait, such as uploads. An exception in
a kernel loses one request. The simulation replaces only the first and the last stage.

1. udp.py receives with `recvmmsg`.
2. queue.py queues, drops and selects by `kind`. A full ring drops its oldest packet.
3. exchanges.py and tickets.py open the ticket and the request, and check the nonce, the age and the address.
4. gateway/service.py answers the job table, as for HTTPS.
5. responses.py issues tickets, and encrypts the parts into a ring that also serves repairs.
6. udp.py sends with `sendmmsg`, and with UDP segmentation if the route permits it.
"""
