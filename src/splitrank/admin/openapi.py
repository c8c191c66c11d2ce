"""The OpenAPI description of the admin API, derived from its routes."""

import inspect
from collections import defaultdict
from collections.abc import Sequence
from importlib import metadata
from types import NoneType
from typing import Any

import msgspec

from splitrank.admin.routes import JSON_TYPE, MAX_BODY_BYTES, ErrorBody, Route

_ERROR_DESCRIPTIONS = {
    "400": "The request is invalid, or does not apply to the cluster's state.",
    "401": "The credential is absent, unknown or revoked.",
    "403": "The credential lacks the scope.",
    "404": "The path names nothing that exists.",
    "413": f"The body has more than {MAX_BODY_BYTES} bytes.",
    "429": "Too many changes or lookups are pending. Repeat the request.",
    "503": "The store is unavailable, and a change may or may not have been applied.",
    "507": "The store is full.",
}


def _list_types(route: Route) -> list[Any]:
    return [route.result_type, route.body_type or NoneType, *route.parameter_types.values()]


def _describe_route(route: Route, schemas: Sequence[Any]) -> dict[str, Any]:
    result_schema, body_schema, *parameter_schemas = schemas
    summary, _, description = (inspect.getdoc(route.handler) or "").partition("\n\n")
    content = {
        route.content_type.split(";")[0]: {} if route.result_type is bytes else {"schema": result_schema}
    }
    responses: dict[str, Any] = (
        {"204": {"description": "Done."}}
        if route.result_type is NoneType
        else {"200": {"description": "The result.", "content": content}}
    )
    operation = {
        "operationId": route.handler.__name__,
        "summary": summary,
        "description": description,
        "security": [{"credential": [route.scope.value] if route.scope else []}],
        "parameters": [
            {
                "name": name,
                "in": "path" if f"{{{name}}}" in route.path else "query",
                "required": route.is_required(name),
                "schema": schema,
            }
            for name, schema in zip(route.parameter_types, parameter_schemas, strict=True)
        ],
        "responses": responses
        | {code: {"$ref": f"#/components/responses/{code}"} for code in _ERROR_DESCRIPTIONS},
    }
    if route.body_type:
        operation["requestBody"] = {"required": True, "content": {JSON_TYPE: {"schema": body_schema}}}
    return operation


def describe_routes(routes: Sequence[Route]) -> dict[str, Any]:
    (error_schema, *schemas), components = msgspec.json.schema_components(
        [ErrorBody, *(each for route in routes for each in _list_types(route))],
        ref_template="#/components/schemas/{name}",
    )
    remaining_schemas = iter(schemas)
    paths: defaultdict[str, dict[str, Any]] = defaultdict(dict)
    for route in routes:
        route_schemas = [next(remaining_schemas) for _ in _list_types(route)]
        paths[route.path][route.method.lower()] = _describe_route(route, route_schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "SplitRank admin API", "version": metadata.version("splitrank")},
        "paths": dict(paths),
        "components": {
            "schemas": components,
            "responses": {
                code: {"description": description, "content": {JSON_TYPE: {"schema": error_schema}}}
                for code, description in _ERROR_DESCRIPTIONS.items()
            },
            "securitySchemes": {"credential": {"type": "http", "scheme": "bearer"}},
        },
    }
