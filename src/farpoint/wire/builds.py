"""What decides the bits and the speed of one process's kernels."""

import functools
import importlib.metadata
import os
import platform
from collections.abc import Mapping
from pathlib import Path

import msgspec
from packaging.requirements import Requirement
from packaging.version import Version

from farpoint.errors import SetupError

RELEASE = importlib.metadata.version("farpoint")
"""Read at import, so that a process that runs on through an upgrade names the code that it has."""

_INSTRUCTION_SET_SETTINGS = (
    "MKL_CBWR",
    "MKL_ENABLE_INSTRUCTIONS",
    "ONEDNN_MAX_CPU_ISA",
    "DNNL_MAX_CPU_ISA",
)
_PROCESSOR_FIELDS = {
    "vendor_id": "{}",
    "cpu family": "family {}",
    "model": "model {}",
    "CPU implementer": "maker {}",
    "CPU part": "part {}",
}


class Build(msgspec.Struct, frozen=True):
    farpoint: str
    """Its release."""
    pytorch: str
    """Its version and commit."""
    processor: str
    """Its type, and the instructions that PyTorch uses on it."""
    missing_native_modules: tuple[str, ...]

    @classmethod
    def here(cls, native_modules: Mapping[str, bool]) -> "Build":
        """`native_modules` says of each whether it works."""
        # Imported here, so that the door never loads PyTorch.
        import torch

        settings = (
            f"{key}={os.environ[key]}" for key in _INSTRUCTION_SET_SETTINGS if key in os.environ
        )
        return cls(
            RELEASE,
            f"{torch.__version__} ({torch.version.git_version[:8]})",
            ", ".join((_processor_type(), torch.backends.cpu.get_cpu_capability(), *settings)),
            tuple(name for name, works in native_modules.items() if not works),
        )


def check_pytorch(version: str) -> None:
    """Refuses a release that is not tested, since Farpoint relies on PyTorch's private parts."""
    needs = map(Requirement, importlib.metadata.requires("farpoint") or ())
    (tested,) = (each.specifier for each in needs if each.name == "torch")
    if not tested.contains(Version(version).base_version):
        raise SetupError(
            f"Farpoint {RELEASE} is not tested with PyTorch {version}, and could crash or give "
            f"wrong values: run pip install 'torch{tested}'"
        )


@functools.cache
def _processor_type() -> str:
    first = Path("/proc/cpuinfo").read_text().partition("\n\n")[0]
    pairs = (line.partition(":") for line in first.splitlines())
    fields = {name.strip(): value.strip() for name, _, value in pairs}
    known = (
        form.format(fields[name]) for name, form in _PROCESSOR_FIELDS.items() if name in fields
    )
    return " ".join(known) or platform.machine()


def differences(client: Build, sites: Mapping[str, Build]) -> dict[tuple[str, ...], str]:
    """What a researcher should be told, each by a key that further like sites do not change."""
    found: dict[tuple[str, ...], str] = {}
    pytorches: dict[str, list[str]] = {}
    processors: dict[str, list[str]] = {}
    lacking = {client.missing_native_modules: ["this client"]}
    for name, build in sites.items():
        pytorches.setdefault(build.pytorch, []).append(name)
        processors.setdefault(build.processor, []).append(name)
        lacking.setdefault(build.missing_native_modules, []).append(name)
    for pytorch, names in pytorches.items():
        if pytorch != client.pytorch:
            found["pytorch", pytorch] = (
                f"this client has PyTorch {client.pytorch}, and {', '.join(names)} {pytorch}: "
                "results there can differ in their last bits from a run here. Install the same "
                "build to get the same bits"
            )
    if len(processors) > 1:
        kinds = "; ".join(f"{', '.join(names)}: {kind}" for kind, names in processors.items())
        found["processors", *sorted(processors)] = (
            f"the sites have different types of processor ({kinds}), so one operation can give "
            "other last bits at one site than at another"
        )
    for modules, names in lacking.items():
        if modules:
            found["native", *modules] = (
                f"native modules are missing at {', '.join(names)} ({', '.join(modules)}), so "
                "Farpoint is slower there: reinstall it with a C and a C++ compiler, on a "
                "supported release of Python and PyTorch"
            )
    return found
