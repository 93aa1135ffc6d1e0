"""Training across sites, written on Farpoint's public names only."""

from farpoint.training.averaging import average, replicate

__all__ = ["average", "replicate"]
