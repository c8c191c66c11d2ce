# Slow aggregators and many workers

## Problem

With 3 million devices and default settings, uploads collapsed ([scale-run.md](scale-run.md#the-reference-fleet)). Three
mechanisms fed each other:

1. Each of 636 workers had its own TLS connection to each shard, and sent a few uploads in each request.
2. Store nodes served devices too, and were 90% busy.
3. An aggregator that missed its deadline answered with the same error as a broken one. An idle standby is always ready, so
   gateways moved to it, and the two then invalidated each other's appends. Each timeout and probe also cost a TLS handshake.
