import asyncio
import ssl

from splitrank.cluster.launcher import LocalCluster
from splitrank.runtime.tls import create_mutual_tls_context


async def test_python_that_cannot_select_x25519_connects_to_one_that_can(tmp_path, monkeypatch):
    secret_files = LocalCluster.create(tmp_path).secret_files

    def create_contexts():
        return [create_mutual_tls_context(secret_files, is_server=is_server) for is_server in (True, False)]

    def reject_curve(_context, _name):
        raise ssl.SSLError("[EC: UNKNOWN_GROUP] unknown group")

    def send_greeting(_reader, writer):
        writer.write(b"hello\n")
        writer.close()

    restricted = create_contexts()
    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", reject_curve)
    default = create_contexts()
    for server_context, client_context in ((restricted[0], default[1]), (default[0], restricted[1])):
        async with await asyncio.start_server(send_greeting, "127.0.0.1", 0, ssl=server_context) as server:
            address = server.sockets[0].getsockname()
            reader, writer = await asyncio.open_connection(*address, ssl=client_context)
            assert await reader.readline() == b"hello\n"
            writer.close()
