"""A site's Prometheus metrics. They hold no protected value."""

from collections.abc import Iterator

from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from farpoint.config import SiteConfig
from farpoint.site.door import admin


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
