"""Training across sites, written on Farpoint's public names only."""

from farpoint.training.advice import Advice, advise
from farpoint.training.averager import Averager
from farpoint.training.averaging import average
from farpoint.training.events import SiteLost, SiteReturned, StepDone
from farpoint.training.replication import replicate
from farpoint.training.settings import Privacy
from farpoint.training.trainer import Trainer

__all__ = [
    "Advice",
    "Averager",
    "Privacy",
    "SiteLost",
    "SiteReturned",
    "StepDone",
    "Trainer",
    "advise",
    "average",
    "replicate",
]
