# Where the time goes with three million devices

**Question.** Do 48 server cores serve the reference fleet of 3,000,000 devices, with the reference shop and 1M items, through a release and the loss of two machines, and what breaks first beyond that?
One 32-core host cannot answer it. At [100,000 devices a core](capacity-with-compiled-transport.md) the servers need 30 cores, and the generator needs 20 more.
Loopback also hides the cost of packets, which [was a third of the total](fleet-capacity.md#roofline) on separate machines.
