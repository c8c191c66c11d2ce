"""How a gateway node gets its settings, keys and certificates from a store node, and keeps them current."""

import asyncio
import base64
import contextlib
import functools
import hmac
import logging
import math
import random
import ssl
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn

import aiohttp
import msgspec
from aiohttp import hdrs, web
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from splitrank.access.gateway_nodes import GatewayAuthenticator
from splitrank.cluster.certificates import (
    CertificateRequest,
    create_certificate_request,
    is_outside_validity,
    load_cluster_secrets,
)
from splitrank.cluster.children import get_unsaved_keys_path
from splitrank.cluster.deployment import (
    CONFIG_FILE_NAME,
    SECRETS_DIRECTORY_NAME,
    convert_settings,
    merge_settings,
)
from splitrank.cluster.key_summaries import KEY_SUMMARY_HEADER, KeySummary, encode_key_summary
from splitrank.cluster.peers import GATEWAY_PATH_PREFIX, KEEPALIVE_SECONDS, PEER_TIMEOUT_SECONDS
from splitrank.cluster.prerequisites import lock_data_directory
from splitrank.cluster.staged_join import install_staged_join, stage_join
from splitrank.config.node import (
    MAX_WEIGHT,
    MIN_WEIGHT,
    NodeAddress,
    NodeConfig,
    format_node_config,
    load_node_config,
)
from splitrank.environment import get_monotonic_time, get_random, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.gateway.certificate import find_identity_error
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key
from splitrank.membership.topology import Topology, get_topology, save_topology
from splitrank.runtime.certificate_files import read_certificates
from splitrank.runtime.files import get_file_stamp, write_atomically
from splitrank.runtime.resources import get_core_count
from splitrank.runtime.secrets import (
    SecretFiles,
    compute_receipt_key_digest,
    get_missed_rotation_path,
    load_token_keys,
    read_secret,
)
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.interface import Store, StoreUnavailableError

JOIN_PATH = GATEWAY_PATH_PREFIX + "join"
JOIN_TIMEOUT_SECONDS = 60.0
_REJOIN_ATTEMPT_COUNT = 3  # A node that has the files of an earlier join then starts with those.
_REFRESH_INTERVAL_SECONDS = 5.0
_RETRY_INTERVAL_SECONDS = 0.5
_ANSWER_CACHE_SECONDS = 60
_MAX_CACHED_ANSWER_COUNT = 512

logger = logging.getLogger(__name__)


class _JoinRequest(msgspec.Struct, frozen=True):
    address: NodeAddress
    node_certificate: CertificateRequest
    gateway_certificate: CertificateRequest | None  # None if the node has a certificate of its own.
    receipt_key_digest: str = ""  # Of the key that the node has. Empty at a join, and before release 0.5.0.


class _JoinResponse(msgspec.Struct, frozen=True):
    settings: dict[str, Any]  # The store node's configuration.
    weight_per_core: float
    topology: Topology
    secret_files: dict[str, bytes]
    # The store nodes whose last heartbeat names this receipt key. 0 if unknown, or if the node has that key.
    receipt_key_votes: int = 0


def _read_join_secret(files: SecretFiles) -> bytes:
    if not (join_secrets := load_cluster_secrets(files).join_secret.split()):
        raise SplitRankError(f"{files.join_secret} is empty; write a long random string to it")
    return join_secrets[0]


def format_join_credential(files: SecretFiles) -> str:
    """Return the trusted certificates, which authenticate store nodes, and the join secret."""
    trusted = b"".join(each.public_bytes(Encoding.DER) for each in read_certificates(files.ca_certificate))
    return (base64.urlsafe_b64encode(trusted).rstrip(b"=") + b"." + _read_join_secret(files)).decode()


def _parse_join_credential(credential: str) -> tuple[ssl.SSLContext, str]:
    certificate, _, secret = credential.strip().partition(".")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # The address may be an alias, and the authority certifies only nodes.
    try:
        context.load_verify_locations(cadata=base64.urlsafe_b64decode(certificate + "=="))
    except (ValueError, ssl.SSLError):
        secret = ""
    if not secret or not secret.isprintable():
        raise SplitRankError(
            "the join credential is malformed; `splitrank cluster join-credential` prints it"
        )
    return context, secret


def _list_gateway_files(config: NodeConfig, request: _JoinRequest) -> dict[Path, bytes]:
    """Share this node's pair if the shop supplied it and it fits the new node, as a wildcard does."""
    files, address = SecretFiles(config.secrets_directory), request.address
    if request.gateway_certificate is None:
        return {}
    certificate = read_certificates(files.gateway_certificate)[0]
    is_supplied = all(
        certificate.issuer != trusted.subject for trusted in read_certificates(files.ca_certificate)
    )
    host = None if config.gateway.load_balancer_url else address.public_host or address.host
    if is_supplied and not find_identity_error(certificate, host):
        return {path: read_secret(path) for path in (files.gateway_key, files.gateway_certificate)}
    authority = load_cluster_secrets(files).authority
    issued = authority.issue_certificate(request.gateway_certificate, address, is_for_devices=True)
    return {files.gateway_certificate: issued}


def _admit_node(config: NodeConfig, request: _JoinRequest, node_credential: bytes) -> _JoinResponse:
    files, address, topology = SecretFiles(config.secrets_directory), request.address, get_topology(config)
    if any(node.name == address.name for node in topology.nodes):
        raise SplitRankError(f"{address.name!r} is the name of a store node; choose another")
    authority = load_cluster_secrets(files).authority
    shared_paths = (files.ca_certificate, files.token_keys, files.receipt_key)
    contents = {
        **{path: read_secret(path) for path in shared_paths},
        files.node_certificate: authority.issue_certificate(
            request.node_certificate, address, is_for_devices=False
        ),
        files.node_credential: node_credential,
        **_list_gateway_files(config, request),
    }
    gateway_settings = replace(config.gateway, worker_count=None)
    settings = replace(config, nodes=topology.nodes, name=topology.nodes[0].name, gateway=gateway_settings)
    return _JoinResponse(
        settings=msgspec.to_builtins(settings, enc_hook=str),
        # A weight below 1 keeps devices off this store node, so gateway nodes must not inherit it.
        weight_per_core=max(config.address.weight, 1.0) / get_core_count(),
        topology=topology,
        secret_files={path.name: content for path, content in contents.items()},
    )


class _UnreadRevocationsError(SplitRankError):
    """A revoked node would get the keys that have replaced its own."""


async def _count_receipt_key_votes(config: NodeConfig, store: Store, known_digest: str) -> int:
    digest = compute_receipt_key_digest(SecretFiles(config.secrets_directory))
    if digest != known_digest:
        with contextlib.suppress(TimeoutError, SplitRankError, msgspec.DecodeError):
            async with asyncio.timeout(PEER_TIMEOUT_SECONDS / 4):
                keys = [get_heartbeat_key(node.name) for node in get_topology(config).active_nodes]
                values = filter(None, await asyncio.gather(*map(store.get_value, keys)))
            heartbeats = (msgspec.msgpack.decode(value, type=Heartbeat) for value in values)
            return sum(heartbeat.receipt_key_digest == digest for heartbeat in heartbeats)
    return 0


def create_join_route(config: NodeConfig, store: Store, authenticator: GatewayAuthenticator) -> web.RouteDef:
    """A node joins with the join secret, and later refreshes its files with its own credential."""

    @functools.lru_cache(_MAX_CACHED_ANSWER_COUNT)
    def admit_node(content: bytes, node_credential: bytes, inputs: object) -> _JoinResponse:
        """Each gateway node repeats its request every few seconds, and the answer parses several keys."""
        return _admit_node(config, msgspec.json.decode(content, type=_JoinRequest), node_credential)

    def describe_inputs() -> object:
        files = SecretFiles(config.secrets_directory)
        paths = files.ca_certificate, files.token_keys, files.receipt_key, files.authority
        stamps = map(get_file_stamp, (*paths, files.gateway_certificate, files.gateway_key))
        return *stamps, get_topology(config), get_unix_time() // _ANSWER_CACHE_SECONDS

    async def get_node_credential(presented: bytes, address: NodeAddress) -> bytes:
        if presented.startswith(b"Node "):
            if not authenticator.has_polled:
                raise _UnreadRevocationsError("this store node has not read the revocations yet")
            identity = authenticator.verify_credential(credential := presented.removeprefix(b"Node "))
            if (identity.name, *identity.hosts) != (address.name, address.host, address.public_host):
                raise SplitRankError(
                    f"the credential is that of {identity.name} at {identity.hosts[0]}; join again"
                )
            return credential
        secret = _read_join_secret(SecretFiles(config.secrets_directory))
        if not hmac.compare_digest(presented, b"Bearer " + secret):
            raise SplitRankError("the join credential is not this cluster's current one")
        with contextlib.suppress(TimeoutError, StoreUnavailableError):  # The name may have just been revoked.
            async with asyncio.timeout(PEER_TIMEOUT_SECONDS / 2):
                await authenticator.refresh()
        return authenticator.issue_credential(address)

    async def handle_request(request: web.Request) -> web.Response:
        presented = request.headers.get(hdrs.AUTHORIZATION, "").encode(errors="replace")
        try:
            join_request = msgspec.json.decode(await request.read(), type=_JoinRequest)
            node_credential = await get_node_credential(presented, join_request.address)
            response = admit_node(await request.read(), node_credential, describe_inputs())
        except _UnreadRevocationsError as error:
            summary = encode_key_summary(load_token_keys(SecretFiles(config.secrets_directory).token_keys))
            raise web.HTTPForbidden(text=str(error), headers={KEY_SUMMARY_HEADER: summary}) from error
        except (SplitRankError, msgspec.DecodeError, ValueError, TypeError, UnsupportedAlgorithm) as error:
            raise web.HTTPForbidden(text=str(error)) from error
        vote_count = 0
        if authenticator.has_polled:  # Otherwise the store is still starting, and the read would time out.
            vote_count = await _count_receipt_key_votes(config, store, join_request.receipt_key_digest)
        return web.Response(body=msgspec.json.encode(replace(response, receipt_key_votes=vote_count)))

    return web.post(JOIN_PATH, handle_request)


def _create_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(keepalive_timeout=KEEPALIVE_SECONDS),
        timeout=aiohttp.ClientTimeout(PEER_TIMEOUT_SECONDS),
    )


async def _fetch_secrets(
    session: aiohttp.ClientSession,
    files: SecretFiles,
    address: NodeAddress,
    endpoints: Sequence[str],
    context: ssl.SSLContext,
    authorization: str,
    key_history: Sequence[bytes] = (),
    record_summary: Callable[[str, KeySummary], None] = lambda endpoint, summary: None,
) -> _JoinResponse:
    """Return the response of one of `endpoints` that admits this node, with the token keys of most.

    A store node may have missed a rotation. `key_history` has this node's key files, the current one last.
    """
    request = _JoinRequest(
        address,
        create_certificate_request(files.node_certificate, files.node_key),
        None
        if files.gateway_certificate.is_symlink()
        else create_certificate_request(files.gateway_certificate, files.gateway_key),
        compute_receipt_key_digest(files) if key_history else "",
    )
    refusal = cause = ""
    headers, content = {hdrs.AUTHORIZATION: authorization}, msgspec.json.encode(request)

    async def fetch_response(endpoint: str) -> _JoinResponse | None:
        nonlocal refusal, cause
        url = f"https://{endpoint}{JOIN_PATH}"
        try:
            async with session.post(url, data=content, headers=headers, ssl=context) as http_response:
                body = await http_response.read()
        except aiohttp.ClientConnectorCertificateError as error:
            refusal = f"{endpoint} is not of the join credential's cluster: {error.certificate_error}"
        except (aiohttp.ClientError, OSError) as error:
            cause = f"{endpoint}: {str(error) or 'timeout'}"
        else:
            if http_response.ok:
                return msgspec.json.decode(body, type=_JoinResponse)
            if summary := http_response.headers.get(KEY_SUMMARY_HEADER):
                record_summary(endpoint, msgspec.json.decode(summary, type=KeySummary))
            refusal = f"{endpoint} refused this node: {body.decode(errors='replace')}"
        return None

    responses = [each for each in await asyncio.gather(*map(fetch_response, endpoints)) if each]
    if not responses:
        raise (
            SplitRankError(refusal) if refusal else StoreUnavailableError(f"no store node answered ({cause})")
        )
    candidates = [each.secret_files[files.token_keys.name] for each in responses]
    current_key = read_secret(files.receipt_key) if key_history and files.receipt_key.exists() else None
    receipt_key = _select_receipt_key(responses, files.receipt_key.name, current_key)
    response = _select_response(responses)
    response.secret_files[files.receipt_key.name] = receipt_key
    response.secret_files[files.token_keys.name] = _select_key_file(candidates, len(endpoints), key_history)
    return response


def _select_response(responses: Sequence[_JoinResponse]) -> _JoinResponse:
    """Return the first with the most common files: one store node may have a corrupt key or a wrong clock."""
    counts = Counter(file for response in responses for file in response.secret_files.items())

    def compute_rank(response: _JoinResponse) -> tuple[int, bool]:
        """Newly issued certificates all differ, so this node's clock breaks a tie."""
        contents = response.secret_files
        certificates = [content for name, content in contents.items() if name.endswith(".crt")]
        is_valid = not any(map(is_outside_validity, certificates))
        return sum(counts[file] - 1 for file in contents.items()), is_valid

    return max(responses, key=compute_rank)


def _select_receipt_key(responses: Sequence[_JoinResponse], name: str, current_key: bytes | None) -> bytes:
    """Return the key of most store nodes. It has no checksum, so a minority never replaces `current_key`."""
    counts = Counter(response.secret_files[name] for response in responses)
    for response in responses:
        key = response.secret_files[name]
        if 2 * max(counts[key], response.receipt_key_votes) > len(response.topology.active_nodes):
            return key
    if current_key is None and len(counts) > 1:
        raise StoreUnavailableError(f"the store nodes that answer differ in {name}; start the others")
    # A worker compares its key with the heartbeats before it serves, and the next refresh corrects it.
    return current_key or next(iter(counts))


def _select_key_file(candidates: Sequence[bytes], node_count: int, history: Sequence[bytes]) -> bytes:
    """Return the file of most store nodes. Without one, adopt a new file if none has the current one."""
    is_current_listed = bool(history) and history[-1] in candidates
    for content, count in Counter(candidates).most_common():
        if 2 * count > node_count or not (is_current_listed or content in history):
            return content
    return history[-1]


def _save_secrets(files: SecretFiles, response: _JoinResponse) -> None:
    for name, content in response.secret_files.items():
        path = files.directory / Path(name).name
        if not path.exists() or path.read_bytes() != content:
            write_atomically(path, content)


def _refresh_secrets(config: NodeConfig, files: SecretFiles, response: _JoinResponse) -> None:
    """If the disk refuses a file, the workers still get the token keys."""
    try:
        _save_secrets(files, response)
    except OSError:
        write_atomically(get_unsaved_keys_path(config), response.secret_files[files.token_keys.name])
        raise
    get_unsaved_keys_path(config).unlink(missing_ok=True)


def _mark_missed_rotation(config: NodeConfig, files: SecretFiles, summaries: Iterable[KeySummary]) -> None:
    path = get_missed_rotation_path(get_unsaved_keys_path(config))
    if any(summary.supersedes_keys(load_token_keys(files.token_keys)) for summary in summaries):
        path.touch()
    else:
        path.unlink(missing_ok=True)


def _has_joined(config: NodeConfig, address: NodeAddress, context: ssl.SSLContext) -> bool:
    """Return whether the files of `config` are of `address`, and of the cluster that `context` trusts."""
    files = SecretFiles(config.secrets_directory)
    with contextlib.suppress(SplitRankError):
        trusted = {each.public_bytes(Encoding.DER) for each in read_certificates(files.ca_certificate)}
        return (
            replace(config.address, weight=address.weight) == address
            and files.node_credential.exists()
            and not trusted.isdisjoint(context.get_ca_certs(binary_form=True))
        )
    return False


async def _request_join(
    files: SecretFiles,
    address: NodeAddress,
    store_nodes: Sequence[NodeAddress],
    credential: str,
    max_attempt_count: float,
) -> _JoinResponse:
    context, secret = _parse_join_credential(credential)
    endpoints = [f"{node.host}:{node.store_report_port}" for node in store_nodes]
    deadline, attempt_count = get_monotonic_time() + JOIN_TIMEOUT_SECONDS, 0
    while True:
        try:
            shuffled_endpoints = get_random().sample(endpoints, len(endpoints))
            async with _create_session() as session:
                return await _fetch_secrets(
                    session, files, address, shuffled_endpoints, context, f"Bearer {secret}"
                )
        except StoreUnavailableError:
            attempt_count += 1
            if attempt_count >= max_attempt_count or get_monotonic_time() > deadline:
                raise
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)


def _save_join(
    files: SecretFiles,
    response: _JoinResponse,
    address: NodeAddress,
    core_count: int,
    settings: Mapping[str, Any],
) -> None:
    _save_secrets(files, response)
    weight = min(max(round(response.weight_per_core * core_count, 3), MIN_WEIGHT), MAX_WEIGHT)
    own_settings = {
        "name": address.name,
        "gateway_node": msgspec.to_builtins(replace(address, weight=weight)),
        "data_directory": "data",
        "secrets_directory": SECRETS_DIRECTORY_NAME,
    }
    config = convert_settings(merge_settings(response.settings | own_settings, settings))
    write_atomically(files.directory / CONFIG_FILE_NAME, format_node_config(config).encode())
    save_topology(replace(config, secrets_directory=files.directory), response.topology)


async def join_cluster(
    directory: Path,
    store_nodes: Sequence[NodeAddress],
    credential: str,
    address: NodeAddress,
    *,
    core_count: int,
    settings: Mapping[str, Any],
    tls_directory: Path | None = None,
) -> Path:
    """Write a gateway node's files to `directory`, and return the path of its configuration.

    `tls_directory` holds a certificate for devices and its key, which then stay the shop's to renew.
    """
    config_path, files = directory / CONFIG_FILE_NAME, SecretFiles(directory / SECRETS_DIRECTORY_NAME)
    if config_path.exists() and not load_node_config(config_path).is_gateway_node:
        raise SplitRankError(f"{directory} holds a store node; choose another directory")
    context, _ = _parse_join_credential(credential)
    if config_path.exists():
        lock_data_directory(load_node_config(config_path)).close()
    install_staged_join(files, config_path)  # A crash may have interrupted that.
    has_joined = config_path.exists() and _has_joined(load_node_config(config_path), address, context)
    tls_paths = [
        tls_directory.absolute() / path.name
        for path in (files.gateway_certificate, files.gateway_key)
        if tls_directory
    ]
    for path in tls_paths:
        path.stat()
    try:
        with stage_join(files) as new_files:
            for path in tls_paths:
                (new_files.directory / path.name).symlink_to(path)
            attempt_count = _REJOIN_ATTEMPT_COUNT if has_joined else math.inf
            response = await _request_join(new_files, address, store_nodes, credential, attempt_count)
            _save_join(new_files, response, address, core_count, settings)
    except (StoreUnavailableError, OSError) as error:
        if not has_joined:
            raise
        logger.warning("keeping the files and settings of this node's last join: %s", error)
    install_staged_join(files, config_path)
    return config_path


async def follow_store_nodes(
    config: NodeConfig, restart_children: Callable[[], None] = lambda: None
) -> NoReturn:
    """Keep a gateway node's topology, keys and certificates current.

    `restart_children` is called after a change of the receipt key, which a process reads only at its start.
    """
    async with _create_session() as session:  # Its connections outlast the interval, which saves handshakes.
        await _refresh_files(config, session, restart_children)


async def _refresh_files(
    config: NodeConfig, session: aiohttp.ClientSession, restart_children: Callable[[], None]
) -> NoReturn:
    files, last_error = SecretFiles(config.secrets_directory), ""
    if not files.node_credential.exists():
        raise SplitRankError(f"{files.node_credential} is absent; start this node with `splitrank gateway`")
    context = create_mutual_tls_context(files, is_server=False)
    authorization = f"Node {read_secret(files.node_credential).decode()}"
    key_history, refresh_time = [read_secret(files.token_keys)], get_monotonic_time()
    loaded_digest = compute_receipt_key_digest(files)
    summaries: dict[str, KeySummary] = {}  # By endpoint, since the last refresh.
    while True:
        await asyncio.sleep(refresh_time + _REFRESH_INTERVAL_SECONDS - get_monotonic_time())
        refresh_time = get_monotonic_time()
        endpoints = [f"{node.host}:{node.store_report_port}" for node in get_topology(config).nodes]
        random.Random(config.name).shuffle(endpoints)  # One source, so that certificates do not alternate.
        try:
            response = await _fetch_secrets(
                session,
                files,
                config.address,
                endpoints,
                context,
                authorization,
                key_history,
                summaries.__setitem__,
            )
            summaries.clear()
            if (key_file := response.secret_files[files.token_keys.name]) != key_history[-1]:
                key_history.append(key_file)
            _refresh_secrets(config, files, response)
            if (digest := compute_receipt_key_digest(files)) != loaded_digest:
                logger.warning("restarting with the receipt key of most store nodes")
                loaded_digest = digest
                restart_children()
            save_topology(config, response.topology)
            last_error = ""
        except (SplitRankError, OSError) as error:
            if str(error) != last_error:
                logger.warning("cannot refresh this node's keys and certificates: %s", error)
            last_error = str(error)
        with contextlib.suppress(SplitRankError, OSError):
            _mark_missed_rotation(config, files, summaries.values())
