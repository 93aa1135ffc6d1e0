"""A site's Prometheus metrics. They hold no protected value."""

from collections.abc import Iterator

from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from farpoint.config import SiteConfig
from farpoint.site.door import admin

_COUNTERS = {
    "steps": ("steps", "Estimated steps"),
    "cpu_s": ("cpu_seconds", "Processor time"),
    "sent_bytes": ("sent_bytes", "Bytes that the site sent"),
    "received_bytes": ("received_bytes", "Bytes that the site received"),
    "core_wait_s": ("core_wait_seconds", "Time spent waiting for a core"),
    "link_wait_s": ("link_wait_seconds", "Time with bytes queued for the link"),
    "transfer_wait_s": ("transfer_wait_seconds", "Time spent waiting for other sites"),
    "disk_wait_s": ("disk_wait_seconds", "Time spent waiting for the disk"),
    "memory_wait_s": ("memory_wait_seconds", "Time spent waiting for memory"),
}
"""By the field of `Activity`."""


class _SiteCollector(Collector):
    def __init__(self, config: SiteConfig) -> None:
        self._config = config

    def collect(self) -> Iterator[Metric]:
        report = admin.query(self._config)
        backlog_bytes = sum(session.backlog_bytes for session in report.sessions)
        for name, meaning, value in (
            ("sessions", "Live sessions", report.usage.sessions),
            ("objects", "Objects that sessions hold", report.usage.objects),
            ("held_bytes", "Memory that sessions hold", report.usage.bytes),
            ("backlog_bytes", "Instructions received and not yet executed", backlog_bytes),
            ("executors", "Executor processes", len(report.executors)),
            ("link_in_bytes_per_second", "Recent load", report.link.incoming.load),
            ("link_out_bytes_per_second", "Recent load", report.link.outgoing.load),
        ):
            yield GaugeMetricFamily(f"farpoint_{name}", meaning, value)
        for field, (name, meaning) in _COUNTERS.items():
            counter = CounterMetricFamily(
                f"farpoint_researcher_{name}", meaning, labels=["researcher"]
            )
            for researcher, activity in report.researchers.items():
                counter.add_metric([researcher], getattr(activity, field))
            yield counter


def serve_metrics(config: SiteConfig) -> None:
    if config.metrics_port:
        registry = CollectorRegistry()
        registry.register(_SiteCollector(config))
        start_http_server(config.metrics_port, config.metrics_host, registry)
