"""Makes new records as a dataset's were made, or says how they would differ."""

import dataclasses
from collections.abc import Mapping

from msgspec.structs import replace

from farpoint.errors import SetupError
from farpoint.importers.dataset import gather, layouts
from farpoint.importers.facts import require_agreement
from farpoint.importers.field import Field
from farpoint.importers.grid import same_spacing
from farpoint.importers.labels import CROSSED
from farpoint.importers.options import Sources
from farpoint.importers.table import fold
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout

_Descriptions = Mapping[str, FieldDescription]


def gather_more(
    sources: Sources, stored: Mapping[str, Layout], descriptions: _Descriptions
) -> dict[str, Field]:
    """The fields in the dataset's order, each with the dataset's own description."""
    fields = gather(_fitted_alike(sources, stored, descriptions), list(stored))
    for name, layout in layouts(fields).items():
        old, new = descriptions.get(name), fields[name].description
        if (layout.dtype, layout.shape[1:]) != (stored[name].dtype, stored[name].shape[1:]):
            raise SetupError(
                f"the dataset's {name!r} are {_layout_text(stored[name])} each, but the new ones "
                f"would be {_layout_text(layout)}: import them as the dataset was, or as another"
            )
        is_numbered_here = sources.labels and name in sources.labels.columns and new.classes
        if is_numbered_here and not (old and old.classes):
            raise SetupError(
                f"the dataset does not record the classes of {name!r}, so --classes could number "
                "them differently: give their numbers in the table"
            )
        if old is not None:
            _check_fitting(name, old, new)
            _check_meaning(name, old, new)
            require_agreement(name, dict(old.facts), fields[name].facts, name in sources.channels)
        _check_order(name, old or FieldDescription(), fields[name], sources)
    return {name: _joined(fields[name], descriptions.get(name)) for name in stored}


def _joined(field: Field, old: FieldDescription | None) -> Field:
    """The next append must agree with these records too."""
    facts = {**dict(field.description.facts), **dict(old.facts)} if old else {}
    description = replace(old or FieldDescription(), facts=tuple(facts.items()))
    return dataclasses.replace(field, description=description)


def _check_order(name: str, old: FieldDescription, new: Field, sources: Sources) -> None:
    """Where a dataset kept neither its channels' names nor their sources, only the steward knows.

    Such channels may have been ordered by --match, and the layout's order may be another.
    """
    if old.channels or new.scans_a_record < 2:
        return
    kept, has_patterns = dict(old.facts), name in sources.patterns
    keys = [f"source of scan {at}" for at in range(new.scans_a_record)]
    if has_patterns:
        # Sources that both have were compared, and one channel has only one place left.
        unknown = [key for key in keys if key not in kept or key not in new.facts]
        is_known = len(unknown) < 2 or name in sources.channels
    else:
        is_known = all(kept.get(key) == new.facts.get(key, "") for key in keys)
    if not is_known:
        raise SetupError(
            f"the dataset does not name the channels of {name!r}, so the new ones could be in its "
            "order or in another: look up how it was imported, state that order with --channels "
            f"{name}=A,B and give --match once for each channel, in the same order"
        )


def _fitted_alike(sources: Sources, stored: Mapping[str, Layout], known: _Descriptions) -> Sources:
    """What the dataset records of how it was made. The steward's own options come first.

    What only the new files can say, such as their units or a mask's numbers, is never assumed.
    """
    columns = sources.labels.columns if sources.labels else {}
    classes = {
        name: each.classes
        for name, each in known.items()
        if each.classes and name in columns and not sources.classes_of(name)
    }
    for name in (each for each in classes if CROSSED in dict(known[each].facts)):
        raise SetupError(
            f"the table of the dataset's {name!r} had codes that are also names of its classes, "
            "so the new one could mean either: give --classes again"
        )
    sources = dataclasses.replace(
        sources,
        dtypes={**{name: layout.dtype for name, layout in stored.items()}, **sources.dtypes},
        inherited=stored.keys() - sources.dtypes.keys(),
        classes={**classes, **sources.classes},
        masks={*sources.masks, *(name for name, each in known.items() if each.is_mask)},
    )
    if not any(path.is_dir() for _, path in sources.paths):
        return sources
    pad_values = {name: e.pad_value for name, e in known.items() if e.pad_value is not None}
    spacings = (each.spacing for each in known.values() if each.is_resampled)
    return dataclasses.replace(
        sources,
        size=sources.size or next((stored[name].shape[2:] for name in pad_values), None),
        pad_values={**pad_values, **sources.pad_values},
        spacing=sources.spacing or next(spacings, None),
    )


def _check_fitting(name: str, old: FieldDescription, new: FieldDescription) -> None:
    if old.pad_value != new.pad_value:
        raise _differs(name, "--shape and --pad-value", old.pad_value, new.pad_value)
    if old.spacing and not same_spacing(old.spacing, new.spacing or ()):
        cure = f"give --spacing {_text(old.spacing)} to resample them"
        raise _differs(name, "spacing", old.spacing, new.spacing, cure)
    if new.is_resampled and not old.spacing:
        raise _differs(name, "spacing", None, new.spacing, "leave --spacing out")
    if old.is_mask != new.is_mask:
        raise SetupError(
            f"the dataset's {name!r} are no masks, but the new ones are: check the path"
        )


def _check_meaning(name: str, old: FieldDescription, new: FieldDescription) -> None:
    for topic in ("classes", "units", "modality", "channels", "axes"):
        before, after = getattr(old, topic), getattr(new, topic)
        if before is None or fold(_text(before)) == fold(_text(after)):
            continue
        if after is None and topic != "axes":
            cure = f"give --{topic} {name}={_text(before)!r} if that is true of them too"
            raise _differs(name, topic, before, after, cure)
        raise _differs(name, topic, before, after)


def _differs(
    name: str,
    topic: str,
    before: object,
    after: object,
    cure: str = "import them as the dataset was, or as another",
) -> SetupError:
    return SetupError(
        f"the new {name!r} differ from the dataset's in {topic}: it has {_text(before)}, and they "
        f"have {_text(after)}: {cure}"
    )


def _text(value: object) -> str:
    if isinstance(value, tuple):
        return ",".join(map(_text, value))
    return "none" if value is None else f"{value:g}" if isinstance(value, float) else str(value)


def _layout_text(layout: Layout) -> str:
    return f"{layout.dtype}{list(layout.shape[1:])}"
