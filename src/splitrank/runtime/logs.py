"""Structured logs: one JSON object a line on standard error. Callers never log tokens or payloads."""

import datetime
import json
import logging


class JsonFormatter(logging.Formatter):
    def __init__(self, *, node_name: str, role: str) -> None:
        super().__init__()
        self._context = {"node": node_name, "role": role}

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(),
            "level": record.levelname.lower(),
            **self._context,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return json.dumps(entry)


def _is_reportable(record: logging.LogRecord) -> bool:
    """uvloop logs a fatal error if TLS writes to a connection that its peer has just closed."""
    error = record.exc_info and record.exc_info[1]
    return not (
        record.getMessage().startswith("Fatal error on SSL protocol")
        and isinstance(error, RuntimeError)
        and str(error).endswith("the handler is closed")
    )


def configure_logging(*, node_name: str, role: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name=node_name, role=role))
    handler.addFilter(_is_reportable)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
