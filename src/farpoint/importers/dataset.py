"""Lines up an import's files record by record, and streams them into the store."""

import dataclasses
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import torch

from farpoint.errors import SetupError
from farpoint.importers.arrays import read_npy, read_safetensors
from farpoint.importers.field import Field, convert
from farpoint.importers.fitting import fitted
from farpoint.importers.folders import find_scans
from farpoint.importers.labels import Labels, read_labels
from farpoint.importers.scan import Scan, record_shape
from farpoint.site.policy.steward import Steward
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, dtype_name

SCAN_VOXELS_MAX = 1 << 31


@dataclasses.dataclass(frozen=True)
class Sources:
    """`paths` pairs each file or folder with its field's name, or None for the usual one."""

    paths: Sequence[tuple[str | None, Path]]
    labels: Labels | None = None
    size: tuple[int, ...] | None = None
    pad_values: Mapping[str, float] = dataclasses.field(default_factory=dict)
    dtypes: Mapping[str, str] = dataclasses.field(default_factory=dict)


def gather(sources: Sources) -> dict[str, Field]:
    """Read the headers and the labels, so that most mistakes show before anything is written."""
    for _, path in sources.paths:
        if not path.exists():
            raise SetupError(f"there is no file or folder {path}: check the path")
    kinds = {path.is_dir() for _, path in sources.paths}
    if len(kinds) != 1:
        raise SetupError(
            "give either folders of scans or array files: an array's rows have no names to match "
            "with scans, so put such values in the --labels file"
        )
    named, records = _scan_fields(sources) if kinds.pop() else _array_fields(sources)
    if sources.labels:
        named += read_labels(sources.labels, records).items()
    fields: dict[str, Field] = {}
    for name, field in named:
        if name in fields:
            raise SetupError(f"two fields are named {name!r}: name each as FIELD=PATH")
        fields[name] = field
    classes = sources.labels.classes if sources.labels else {}
    for name in (*sources.dtypes, *sources.pad_values, *classes):
        if name not in fields:
            raise SetupError(f"an option is for field {name!r}: choose from {', '.join(fields)}")
    for name, dtype in sources.dtypes.items():
        if dtype not in DTYPES:
            raise SetupError(f"{dtype!r} is not a type: choose from {', '.join(DTYPES)}")
        fields[name] = dataclasses.replace(fields[name], dtype=DTYPES[dtype])
    return fields


def layouts(fields: Mapping[str, Field]) -> dict[str, Layout]:
    return {
        name: Layout.contiguous(dtype_name(field.dtype), field.shape)
        for name, field in fields.items()
    }


def import_fields(
    steward: Steward,
    name: str,
    fields: Mapping[str, Field],
    overwrite: bool = False,
    advance: Callable[[int], None] = lambda size_bytes: None,
) -> None:
    """All or nothing. `advance` is told the bytes of each piece written."""
    with steward.importing(name, layouts(fields), overwrite) as writer:
        for field_name, field in fields.items():
            for path, piece in field.pieces():
                values = convert(piece, field.dtype, path)
                writer.write(field_name, values)
                advance(values.nbytes)


def _scan_fields(sources: Sources) -> tuple[list[tuple[str, Field]], Sequence[str] | int]:
    size = sources.size
    if size is not None and not (min(size) > 0 and math.prod(size) <= SCAN_VOXELS_MAX):
        raise SetupError(f"--shape must be positive, with at most {SCAN_VOXELS_MAX} voxels in all")
    folders = [(name or "scans", path, find_scans(path)) for name, path in sources.paths]
    for _, _, scans in folders:
        for _, other_path, other_scans in folders:
            _check_partners(scans, other_scans, other_path, size is not None)
    named = [
        (name, _stack(scans, size, sources.pad_values.get(name, 0.0))) for name, _, scans in folders
    ]
    return named, [scan.name for scan in folders[0][2]]


def _stack(scans: Sequence[Scan], size: tuple[int, ...] | None, pad_value: float) -> Field:
    shape = record_shape(scans, size)

    def pieces() -> Iterator[tuple[Path, torch.Tensor]]:
        for path, values in fitted(scans, shape, pad_value):
            yield path, torch.from_numpy(values)

    return Field((len(scans), *shape), torch.float32, pieces)


def _check_partners(
    scans: Sequence[Scan], others: Sequence[Scan], other_folder: Path, is_fitted: bool
) -> None:
    partners = {other.name: other for other in others}
    for scan in scans:
        if scan.name not in partners:
            raise SetupError(
                f"{scan.path} has no partner named {scan.name!r} in {other_folder}: "
                "every folder must hold the same names"
            )
        if is_fitted and scan.shape[1:] != partners[scan.name].shape[1:]:
            raise SetupError(
                f"{scan.path} and {partners[scan.name].path} differ in shape, so cropping or "
                "padding would not line them up: resample one onto the other's grid"
            )


def _array_fields(sources: Sources) -> tuple[list[tuple[str, Field]], Sequence[str] | int]:
    if sources.size or sources.pad_values:
        raise SetupError("--shape and --pad-value are for folders of scans: leave them out")
    named: list[tuple[str, Field]] = []
    for name, path in sources.paths:
        if path.suffix.lower() == ".npy":
            named.append((name or path.stem, read_npy(path)))
        elif path.suffix.lower() != ".safetensors":
            raise SetupError(
                f"{path} is not a .npy or .safetensors file: give NIfTI and DICOM as the folder "
                "that holds them, and a CSV file with --labels"
            )
        elif not (tensors := read_safetensors(path)) or (name and len(tensors) > 1):
            raise SetupError(
                f"{path} holds {len(tensors)} tensors: give a file that has some, "
                "and name its field only if it has one"
            )
        else:
            named += [(name or own_name, field) for own_name, field in tensors.items()]
    return named, named[0][1].shape[0]
