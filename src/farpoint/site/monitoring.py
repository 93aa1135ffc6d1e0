"""A site's logs and Prometheus metrics. Neither holds a protected value."""

import logging
from collections.abc import Iterator

import msgspec
from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from farpoint.config import SiteConfig
from farpoint.site import admin

_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({})))


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        entry = {"time": record.created, "level": record.levelname, "event": record.getMessage()}
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry, enc_hook=str).decode()


def log_as_json() -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


class _SiteCollector(Collector):
    def __init__(self, config: SiteConfig) -> None:
        self._config = config

    def collect(self) -> Iterator[GaugeMetricFamily]:
        report = admin.query(self._config)
        backlog_bytes = sum(session.backlog_bytes for session in report.sessions)
        for name, meaning, value in (
            ("sessions", "Live sessions", report.usage.sessions),
            ("objects", "Objects that sessions hold", report.usage.objects),
            ("held_bytes", "Memory that sessions hold", report.usage.bytes),
            ("backlog_bytes", "Instructions received and not yet executed", backlog_bytes),
            ("executors", "Executor processes", len(report.executors)),
        ):
            yield GaugeMetricFamily(f"farpoint_{name}", meaning, value)


def serve_metrics(config: SiteConfig) -> None:
    if config.metrics_port:
        registry = CollectorRegistry()
        registry.register(_SiteCollector(config))
        start_http_server(config.metrics_port, config.metrics_host, registry)
