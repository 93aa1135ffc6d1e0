"""A consortium on one machine: real site processes behind emulated links."""

from farpoint.cluster.local import LocalCluster

__all__ = ["LocalCluster"]
