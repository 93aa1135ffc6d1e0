"""Training across sites, written on Farpoint's public names only."""

from farpoint.training.averaging import average
from farpoint.training.replication import replicate

__all__ = ["average", "replicate"]
