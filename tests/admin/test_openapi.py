"""Sends requests that are generated from the OpenAPI description, and checks each response against it."""

import json
import re
from collections import defaultdict
from urllib.parse import quote

import jsonschema
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from hypothesis_jsonschema import from_schema
from openapi_spec_validator import validate
from yarl import URL

from fixtures.admin import create_headers, serve_api
from fixtures.cluster import create_items
from fixtures.seeds import get_seed_count
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster

pytestmark = pytest.mark.slow

# Requests that succeed, for the operations whose random requests rarely do.
READ_ONLY_POSTS = {("POST", "/v1/catalog/candidates"), ("POST", "/v1/catalog/personal-slate")}
EXAMPLES = {
    "apply_changes": {"body": {"upserts": [{"item_id": "item-1", "price": "2.00"}]}},
    "get_items": {"item_id": ["item-1"]},
    "import_orders": {"body": {"orders": [{"user_id": "a", "item_ids": ["item-1", "item-2"]}]}},
    "import_related_items": {"body": {"related_items": {"item-1": ["item-2"]}}},
    "list_candidates": {"body": {"views": ["item-1"]}},
    "create_personal_slate": {"body": {"candidates": [{"item_id": "item-1", "score": 1}], "cursor": "0."}},
    "issue_token": {"body": {"device": "phone"}},
    "audit_version": {"version": 1},
    "roll_back": {"body": {"version": 1}},
    "create_credential": {"body": {"name": "example", "scopes": ["catalog"]}},
    "set_arm": {"name": "example", "arm": "a", "body": {"fraction": 0.5}},
    "stop_experiment": {"name": "example"},
    "report_experiment": {
        "name": "example",
        "body": {"revenues": {"a": 5}, "devices": {"a": "a", "b": "control"}},
    },
    "set_campaign": {"name": "example", "body": {"item_ids": ["item-1"]}},
    "delete_campaign": {"name": "example"},
    "revoke_credential": {"name": "example"},
    **{f"{verb}_devices": {"body": {"devices": ["phone"]}} for verb in ("revoke", "reinstate", "erase")},
}
INVALID_BODIES = [None, 1, "text", [[]], {"unknown_field": 1}]


@pytest.fixture
async def operator(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items(40))
        yield operator


async def fetch_operations(client):
    description = await (await client.get("/v1/openapi.json")).json()
    return description, [
        (method.upper(), path, operation)
        for path, operations in description["paths"].items()
        for method, operation in operations.items()
    ]


def generate_requests(description, operation):
    schemas = {parameter["name"]: parameter["schema"] for parameter in operation["parameters"]}
    if "requestBody" in operation:
        schemas["body"] = operation["requestBody"]["content"]["application/json"]["schema"]
    components = {"components": {"schemas": description["components"]["schemas"]}}
    requests = []

    @settings(
        max_examples=get_seed_count(15),
        derandomize=True,
        deadline=None,
        suppress_health_check=list(HealthCheck),
    )
    @given(st.fixed_dictionaries({name: from_schema(each | components) for name, each in schemas.items()}))
    def collect_request(request):
        requests.append(request)

    collect_request()
    return requests


async def send_request(client, method, path, request, **options):
    query = {}
    for name, value in request.items():
        if name == "body":
            options["data"] = json.dumps(value)
        elif f"{{{name}}}" in path:
            path = path.replace(f"{{{name}}}", quote(str(value), safe=""))
        elif value is not None:
            query[name] = value if isinstance(value, list) else str(value)
    return await client.request(method, URL(path, encoded=True), params=query, **options)


async def check_response(description, operation, response):
    assert str(response.status) in operation["responses"], f"{response.url}: {await response.text()}"
    described = description["components"]["responses"].get(str(response.status))
    content = (described or operation["responses"][str(response.status)]).get("content")
    if content is None:
        assert await response.read() == b""
    elif schema := content[response.content_type].get("schema"):
        jsonschema.validate(await response.json(), schema | {"components": description["components"]})


async def test_description_is_valid_and_has_every_route(operator):
    async with serve_api(operator) as client:
        description, operations = await fetch_operations(client)
        validate(description)
        served = {(route.method, route.resource.canonical) for route in client.app.router.routes()}
        assert {each[:2] for each in operations} == {each for each in served if each[0] != "HEAD"}
        assert all(operation["summary"] for _, _, operation in operations)


async def test_responses_match_the_description(operator):
    async with serve_api(operator) as client:
        description, operations = await fetch_operations(client)
        statuses = defaultdict(set)
        for method, path, operation in operations:
            name = operation["operationId"]
            requests = generate_requests(description, operation)
            for request in [EXAMPLES[name], *requests] if name in EXAMPLES else requests:
                response = await send_request(client, method, path, request)
                await check_response(description, operation, response)
                statuses[name].add(response.status)
            for body in INVALID_BODIES if "requestBody" in operation else ():
                response = await send_request(client, method, path, requests[0] | {"body": body})
                await check_response(description, operation, response)
                assert response.status in (400, 404), (name, body)
        assert [name for name in EXAMPLES if min(statuses[name]) >= 300] == []


async def test_each_operation_requires_exactly_its_described_scope(operator):
    secrets = {
        scope: (await operator.create_credential(f"without-{scope}", set(Scope) - {scope})).secret
        for scope in Scope
    }
    async with serve_api(operator) as client:
        for method, path, operation in (await fetch_operations(client))[1]:
            path = re.sub("{.*?}", "1", path)
            required_scopes = operation["security"][0]["credential"]
            is_read_only = method == "GET" or (method, path) in READ_ONLY_POSTS
            assert is_read_only or required_scopes not in ([], ["metrics"])
            assert (await client.request(method, path, headers=create_headers("wrong"))).status == 401
            for absent_scope, secret in secrets.items():
                response = await client.request(method, path, headers=create_headers(secret))
                assert (response.status == 403) == (absent_scope in required_scopes), (path, absent_scope)
