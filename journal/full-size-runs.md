# The main job and its failures at full size

**Questions.** With the bug fixes of 0.5.1, and then with its work on speed:

1. Do 48 server cores serve 3,000,000 devices through a release and the loss of two machines, and where does the time go?
2. What do 3,000,000 devices see when the zone of the store's leader is lost, and when all servers lose power?
3. Does a surge still collapse machines whose packets cost what a cloud machine's do?
4. What breaks first on a sale day of 10,000,000 devices?

One host cannot answer them: [the generator alone needs 26 cores](three-million-devices.md#one-host) for 3,000,000 devices, loopback hides the cost of packets, and killing processes loses no unsynchronized write.
