"""Ordinary PyTorch on scans that never leave their hospital."""

import importlib
from typing import TYPE_CHECKING, Any

import wrapt

from farpoint.errors import (
    AccessDenied,
    BuildWarning,
    FarpointError,
    LeaseExpired,
    ObjectLost,
    OperationFailed,
    PlanError,
    QuotaExceeded,
    ReleaseRefused,
    SetupError,
    SiteUnreachable,
)

if TYPE_CHECKING:
    from farpoint.client.plans import Plan, PlanWarning, consult, plan
    from farpoint.client.private import PrivateDataset
    from farpoint.client.session import Session, connect, fetch, link_sharers, share
    from farpoint.client.site import Site
    from farpoint.client.witness import Witness, section
    from farpoint.cluster import LocalCluster
    from farpoint.training import (
        Advice,
        Averager,
        Privacy,
        SiteLost,
        SiteReturned,
        StepDone,
        Trainer,
        advise,
        average,
        replicate,
    )
    from farpoint.wire.activity import Activity
    from farpoint.wire.descriptions import FieldDescription
    from farpoint.wire.replies import Budget

__all__ = [
    "AccessDenied",
    "Activity",
    "Advice",
    "Averager",
    "Budget",
    "BuildWarning",
    "FarpointError",
    "FieldDescription",
    "LeaseExpired",
    "LocalCluster",
    "ObjectLost",
    "OperationFailed",
    "Plan",
    "PlanError",
    "PlanWarning",
    "Privacy",
    "PrivateDataset",
    "QuotaExceeded",
    "ReleaseRefused",
    "Session",
    "SetupError",
    "Site",
    "SiteLost",
    "SiteReturned",
    "SiteUnreachable",
    "StepDone",
    "Trainer",
    "Witness",
    "advise",
    "average",
    "connect",
    "consult",
    "fetch",
    "link_sharers",
    "plan",
    "replicate",
    "section",
    "share",
]

# Imported on first use, so that a site's door and the command line start without PyTorch.
_MODULES = {
    "Activity": "farpoint.wire.activity",
    "Advice": "farpoint.training",
    "Averager": "farpoint.training",
    "Budget": "farpoint.wire.replies",
    "FieldDescription": "farpoint.wire.descriptions",
    "LocalCluster": "farpoint.cluster",
    "Plan": "farpoint.client.plans",
    "PlanWarning": "farpoint.client.plans",
    "Privacy": "farpoint.training",
    "PrivateDataset": "farpoint.client.private",
    "Session": "farpoint.client.session",
    "Site": "farpoint.client.site",
    "SiteLost": "farpoint.training",
    "SiteReturned": "farpoint.training",
    "StepDone": "farpoint.training",
    "Trainer": "farpoint.training",
    "Witness": "farpoint.client.witness",
    "advise": "farpoint.training",
    "average": "farpoint.training",
    "connect": "farpoint.client.session",
    "consult": "farpoint.client.plans",
    "fetch": "farpoint.client.session",
    "link_sharers": "farpoint.client.session",
    "plan": "farpoint.client.plans",
    "replicate": "farpoint.training",
    "section": "farpoint.client.witness",
    "share": "farpoint.client.session",
}

wrapt.register_post_import_hook("farpoint.client.early_state:watch", "torch")

if not TYPE_CHECKING:

    def __getattr__(name: str) -> Any:
        if name not in _MODULES:
            raise AttributeError(f"module 'farpoint' has no attribute {name!r}")
        value = globals()[name] = getattr(importlib.import_module(_MODULES[name]), name)
        return value

    def __dir__() -> list[str]:
        return sorted({*globals(), *_MODULES})
