"""Valid uploads without an SDK behind them, which cost the simulator far less than a device's."""

import asyncio
import itertools
import math
from http import HTTPStatus

from splitrank.device.exchange import Request, Response
from splitrank.device.gateways import parse_endpoint
from splitrank.environment import get_random, get_unix_time
from splitrank.protocol.messages import (
    UPLOAD_ID_SIZE,
    UPLOADS_PATH,
    GatewayAddress,
    UploadKind,
    UploadRequest,
)
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import load_token_keys
from splitrank.runtime.tokens import issue_token
from splitrank.simulation.checker.records import Origin, Registration
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.defects import DefectInjector, send_recorded
from splitrank.simulation.fleet.population import Population
from splitrank.simulation.fleet.sockets import HarnessConnection

_UPLOADS_PER_CONNECTION_SECOND = 5
_UPLOADS_PER_DEVICE = 2
_CODEWORD_COUNT = 16  # At the default epsilon.
_RECONNECT_PROBABILITY = 0.01  # After each attempt, so that a gateway that joins gets uploads.
_MAX_RETRY_DELAY_SECONDS = 1.0


class BulkUploader:
    """Each connection repeats one upload at a time, at random gateways, until the answer is final."""

    def __init__(self, context: PartContext, population: Population) -> None:
        self._context = context
        self._population = population
        self._token_keys = load_token_keys(context.plan.token_keys_path)
        first_index = population.first_flood_index + context.workload.misbehaviour.flood_device_count
        self._device_indexes = itertools.count(first_index + context.part_index, context.plan.part_count)

    def start_connections(self) -> None:
        rate = self._context.workload.population.bulk_uploads_per_s / self._context.plan.part_count
        connection_count = math.ceil(rate / _UPLOADS_PER_CONNECTION_SECOND)
        for _ in range(connection_count):
            self._context.start_task(self._run_connection(connection_count / rate))

    def _list_gateways(self) -> tuple[GatewayAddress, ...]:
        """Return, in random order, the gateways that a random scrolling device knows."""
        rng, apps = self._context.rng, [each.app for each in self._population.scrolling.values() if each.app]
        gateways = (apps and rng.choice(apps).client.gateways.listed) or self._context.plan.gateways
        return tuple(rng.sample(gateways, len(gateways)))

    def _create_upload(self, token: bytes) -> UploadRequest:
        rng = self._context.rng
        return UploadRequest(
            token=token,
            upload_id=get_random().randbytes(UPLOAD_ID_SIZE),
            base_version=max(self._context.latest_version - int(rng.expovariate(1)), 1),
            kind=UploadKind.DELTA,
            payload=bytes([rng.randrange(_CODEWORD_COUNT)]),
        )

    async def _run_connection(self, interval_seconds: float) -> None:
        context, rng, gateways = self._context, self._context.rng, self._list_gateways()
        connection = HarnessConnection(parse_endpoint(gateways[0].url))
        due_time = context.settings.start_time + rng.uniform(0, interval_seconds)
        for upload_count in itertools.count():
            await asyncio.sleep(min(due_time, context.settings.end_time) - get_unix_time())
            if max(due_time, get_unix_time()) >= context.settings.end_time:
                break
            due_time += interval_seconds
            if upload_count % _UPLOADS_PER_DEVICE == 0:
                index = next(self._device_indexes)
                context.checker.record(Registration(index, is_defective=True))
                token = parse_token(issue_token(self._token_keys, str(index)))
            upload, defects = self._create_upload(token), DefectInjector(context, index, rng)
            request = Request(path=UPLOADS_PATH, body=encode_message(upload), gateways=gateways)
            defects.inject_extra_requests(request)
            while True:  # Until the drain cancels it.
                status, body = await send_recorded(
                    context, connection, index, UPLOADS_PATH, request.body, Origin.DEVICE
                )
                defects.inject_conflicting_retry(request, Response(status, body, gateways[0]))
                is_final = 0 < status < HTTPStatus.TOO_MANY_REQUESTS
                if not (is_final and connection.is_open) or rng.random() < _RECONNECT_PROBABILITY:
                    connection.close()
                    gateways = self._list_gateways()
                    connection = HarnessConnection(parse_endpoint(gateways[0].url))
                if is_final:
                    break
                await asyncio.sleep(rng.uniform(0, _MAX_RETRY_DELAY_SECONDS))
        connection.close()
