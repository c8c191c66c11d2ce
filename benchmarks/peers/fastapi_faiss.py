"""The usual design: FastAPI on uvicorn, with one Faiss IVF query for each request.

Usage: python -m benchmarks.peers.fastapi_faiss PORT CATALOG.npz TOKEN_KEYS RESPONSE_BYTES

It gets every advantage that keeps the job the same: uvloop and httptools, no access log, no validation
model or thread pool, SplitRank's own token check, and item rows that are already encoded.
"""

import sys
import time
from pathlib import Path

import numpy as np
import uvicorn
from fastapi import FastAPI, Request, Response

from benchmarks.alternatives.retrievers import SLATE_SIZE, FaissRetriever
from splitrank.protocol.messages import CONTENT_TYPE, SYNC_PATH, SyncRequest
from splitrank.protocol.tokens import TokenVerifier
from splitrank.protocol.wire import decode_request
from splitrank.runtime.secrets import load_token_keys


def create_app(catalog_path: Path, token_keys_path: Path, response_bytes: int) -> FastAPI:
    catalog = np.load(catalog_path)
    records = catalog["records"]
    retriever = FaissRetriever(records)
    indexes_by_key = {key: index for index, key in enumerate(catalog["keys"].tolist())}
    rows = np.zeros(
        (len(records), max(response_bytes // SLATE_SIZE, 4)), np.uint8
    )  # References, as in a slate.
    rows[:, :4] = np.arange(len(records), dtype="<u4").view(np.uint8).reshape(-1, 4)
    verifier = TokenVerifier(load_token_keys(token_keys_path))
    app = FastAPI(openapi_url=None)

    @app.post(SYNC_PATH)
    async def answer_sync(request: Request) -> Response:
        sync = decode_request(await request.body(), SyncRequest)
        claims = verifier.verify_token(sync.token, time.time())
        orders = [indexes_by_key[key] for key in memoryview(claims.order_keys).cast("Q")]
        item_indexes = retriever.retrieve_items(orders, claims.device_id[0] + sync.slate_counter)
        return Response(rows.take(item_indexes, axis=0).tobytes(), media_type=CONTENT_TYPE)

    return app


if __name__ == "__main__":
    port, catalog_name, token_keys_name, response_size = sys.argv[1:]
    uvicorn.run(
        create_app(Path(catalog_name), Path(token_keys_name), int(response_size)),
        port=int(port),
        loop="uvloop",
        http="httptools",
        access_log=False,
        log_level="warning",
        proxy_headers=False,
        server_header=False,
        date_header=False,
    )
