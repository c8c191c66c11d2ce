"""What a hostile server does with datagrams, packs and compact fields.

A device first installs version 1 over HTTP. Each attack then offers version 2.
"""

import os
from collections import namedtuple

from benchmarks.independent_check import datagrams, wire
from benchmarks.independent_check.hostile_server.scenarios import create_library, create_model

# With `change_parts`, the device gets tickets. `has_fallback` offers version 2 over HTTP too.
# `pack` is listed before version 2 applies it, and `serve_pack` returns a status, headers and the sent bytes.
Attack = namedtuple(
    "Attack",
    "must_install change_parts has_fallback repeat_count fields pack serve_pack pack_name",
    defaults=(None, False, 1, {}, None, lambda pack, offset: (200, b"", pack), "pack"),
)
CDN_TICKET_HEADER = b"SplitRank-Tickets: %s\r\n" % (b"Q0ND" * 73)  # Three tickets, whose bytes are all "C".
_PACK = wire.encode_frame(create_library())


def _encode_changed(change):
    return lambda ticket, parts: [datagrams.encode_part(ticket, change(each)) for each in parts]


def _send_content(create_content):
    def change_parts(ticket, parts):
        return [datagrams.encode_part(ticket, parts[0]._replace(count=1, content=create_content(parts)))]

    return change_parts


def _send_subset(select):
    return lambda ticket, parts: select([datagrams.encode_part(ticket, each) for each in parts])


def _send_eleven_parts(ticket, parts):
    parts += [
        parts[0]._replace(index=index, nonce=os.urandom(12), content=b"") for index in range(len(parts), 11)
    ]
    return _encode_changed(lambda part: part._replace(count=11))(ticket, parts)


def _interrupt_download(honours_range):
    def serve_pack(pack, offset):
        if not offset:
            return 200, b"Content-Length: %d\r\n" % len(pack), pack[:1000]
        header = b"Content-Range: bytes %d-%d/%d\r\n" % (offset, len(pack) - 1, len(pack))
        return (206, header, pack[offset:]) if honours_range else (200, b"", pack)

    return serve_pack


ATTACKS = {
    "parts reordered among forgeries": Attack(
        True, _send_subset(lambda sent: [b"", sent[1], os.urandom(99), *sent[::-1]])
    ),
    "part with a flipped bit": Attack(
        False, _send_subset(lambda sent: [sent[0][:-1] + bytes([sent[0][-1] ^ 1]), *sent[1:]])
    ),
    "parts under another key": Attack(False, lambda _, parts: _send_subset(list)(bytes(73), parts)),
    "parts of another request": Attack(
        False, _encode_changed(lambda part: part._replace(request_id=bytes(8)))
    ),
    "parts of several responses": Attack(
        False, _encode_changed(lambda part: part._replace(response_id=os.urandom(4)))
    ),
    "part beyond its count": Attack(False, _encode_changed(lambda part: part._replace(index=part.index + 1))),
    "parts beyond ten": Attack(False, _send_eleven_parts),
    "part without a status": Attack(False, _send_content(lambda _: b"")),
    "part with too few tickets": Attack(False, _send_content(lambda _: b"\0\xff")),
    "endless retries": Attack(True, _send_content(lambda parts: b"\x02\x01" + parts[0].content[2:75]), True),
    "unknown tickets": Attack(
        True, lambda _, parts: [datagrams.UNKNOWN_TICKET_PREFIX + parts[0].request_id], True
    ),
    "blocked datagrams": Attack(True, _send_subset(lambda _: []), True),
    "blocked large datagrams": Attack(True, _send_subset(lambda sent: sent[-1:]), True),
    "endless duplicates": Attack(True, _send_subset(lambda sent: sent[:1]), True, repeat_count=10**6),
    "pack resumed": Attack(True, pack=_PACK, serve_pack=_interrupt_download(honours_range=True)),
    "pack restarted": Attack(True, pack=_PACK, serve_pack=_interrupt_download(honours_range=False)),
    "pack with tickets": Attack(True, pack=_PACK, serve_pack=lambda pack, _: (200, CDN_TICKET_HEADER, pack)),
    "pack with another digest": Attack(False, pack=_PACK, serve_pack=lambda pack, _: (200, b"", pack[::-1])),
    "pack without end": Attack(False, pack=_PACK, serve_pack=lambda *_: (200, b"", bytes(64 << 20))),
    "pack redirected": Attack(False, pack=_PACK, serve_pack=lambda *_: (302, b"Location: /other\r\n", b"")),
    "pack outside its directory": Attack(False, pack=_PACK, pack_name="../../other"),
    "pack of another tag": Attack(False, pack=wire.encode_frame(create_library(b"other"))),
    "pack without frames": Attack(False, pack=_PACK[1:]),
    "field applied_pack_count": Attack(False, fields={"applied_pack_count": 1}),
    "field hidden_block_count": Attack(False, fields={"hidden_block_count": 5}),
    "field detail_lag": Attack(False, fields={"detail_lag": 11}),
    "field continuation": Attack(False, fields={"continuation": bytes(65)}),
    "field half_weights": Attack(False, fields={"half_weights": b"\xff" * 341}),
    "field rows, truncated": Attack(False, fields={"rows": b"\x02\0\0\0\xff\xff\xff\xff\x0f"}),
    "field rows, of an unknown kind": Attack(False, fields={"rows": b"\x05\0\0"}),
    "field offers, of 2^27 slots": Attack(
        False, fields={"offers": [wire.Offers(unavailable_slots=b"\xe0\xff\xff\xff\x0f\xff")]}
    ),
    "field offers, beyond the last block": Attack(
        False, fields={"offers": [wire.Offers(first_block=255, emptied_slots=b"\x20\x80")]}
    ),
    "field offers, restocking 2^32 blocks": Attack(
        False, fields={"offers": [wire.Offers(restocked_end_block=2**32 - 1)]}
    ),
    "field model, with other omitted weights": Attack(
        False, fields={"model": create_model(2, bytes(684))._replace(weights=b"")}
    ),
    "field offers, without prices": Attack(False, fields={"offers": [wire.Offers(priced_slots=b"\x20\x80")]}),
}
