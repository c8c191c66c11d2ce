# The device against a hostile server

## Problem

The privacy-pair tests of 0.1.0 used an honest gateway and an empty disk. A gateway that chooses its responses learned
more. The history shared the install's commit, so on a nearly full disk `slate_counter` showed whether there had been a
tap. Training ran on the thread that reads and closes connections, so its duration was measurable.

## Storage

| Option | Result |
|---|---|
| A commit of its own, variable size | Not enough: the record still takes free space from the next install. Rejected on paper. |
| Fixed size, zero padding | Right on a plain disk. A store that compresses gives the length back. Rejected on paper. |
| Fixed size, masked with SHAKE-128 of a random nonce | Chosen. The pair test compares the size of every attempted commit, also after compression. |

The record is written at times that follow from presence, never only when it changed: a skipped write is a skipped fsync,
which the server could time. Preallocating it made a new installation look like a restored one (records, but no
budget), so that rule now ignores this record.

## Training time

| Option | Result |
|---|---|
| Delay only new requests (0.1.0) | An open connection still shows the stall. |
| Train on another thread | In Python the threads share the interpreter lock, so the stall shrinks but stays. Not built. |
| Close every connection first | Costs a handshake for the upload that follows, and asyncio closes a socket only in a later loop iteration, after training. Not built. |
| Block the network thread for a fixed 0.25 s | Chosen. It covers reads, closes, handshakes and hedging timers at once, and happens twice a day. |

Training gets 0.2 s on a thread of its own. After a timeout or an exception the randomizer's input is zero, which the
guarantee covers like any other input.

## One writer

Sharing a storage between processes needs a transaction around each decision, and a way to tell the other process about
consent and versions. Refusing the second process needs a lock. Releasing that lock whenever a runner closes was
rejected: the first `Device` would later find its state outdated and stop, which is harder to diagnose than a refusal.
Within one process the newest `Device` takes over, because 0.1.0 had no call to close one.
