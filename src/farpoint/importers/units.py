"""The modalities and units that a description may hold.

A header's own text could be anything, a name included, so only these words reach the store.
"""

RANGES = {bits: f"0 to {(1 << bits) - 1}" for bits in range(1, 33)}
"""What stands for the unit of a picture's brightness, by its number of bits."""

_SPELLINGS = {
    "HU": ("hnsf'u", "[hnsf'u]", "hounsfield unit", "hounsfield units", "houndsfield unit"),
    "Bq/ml": ("bqml",),
    "kBq/ml": (),
    "SUVbw": ("gml", "g/ml", "g/ml{suvbw}", "{suvbw}g/ml", "suv"),
    "SUVlbm": ("g/ml{suvlbm}", "{suvlbm}g/ml"),
    "SUVibw": ("g/ml{suvibw}", "{suvibw}g/ml"),
    "SUVbsa": ("cm2ml", "cm2/ml{suvbsa}", "{suvbsa}cm2/ml"),
    "counts": ("cnts", "{counts}"),
    "counts/s": ("cps", "{counts}/s"),
    "proportional to counts": ("propcnts",),
    "proportional to counts/s": ("propcps",),
    "mg/ml": ("mgml",),
    "1/cm": ("1cm", "/cm"),
    "mm2/s": (),
    "um2/s": ("10^-6 mm^2/s",),
    "ms": (),
    "Hz": (),
    "cm/s": (),
    "%": ("pct",),
}
_UNITS = {each.lower(): unit for unit, others in _SPELLINGS.items() for each in (unit, *others)}
_NO_UNIT = {"us", "none", "1", "no units", "arbitrary", "a.u.", "normalized", "unspecified"}

_MODALITIES = {
    *("BMD", "CT", "DX", "ES", "GM", "IO", "IVOCT", "IVUS", "MG", "MR", "NM", "OCT", "OP", "OPT"),
    *("PT", "PX", "RF", "SEG", "SM", "US", "XA", "XC"),
}
# Computed and digital radiography differ only in the detector, and one ward's export holds both.
_MODALITY_SPELLINGS = {"CR": "DX", "PET": "PT", "MRI": "MR"}


def unit_named(text: str) -> str:
    """The usual spelling of a unit, or the text itself if it is none that is listed."""
    folded = text.strip().lower()
    return "" if folded in _NO_UNIT else _UNITS.get(folded, text.strip())


def is_physical(unit: str | None) -> bool:
    return unit in _SPELLINGS


def is_listed(unit: str | None) -> bool:
    return is_physical(unit) or unit in RANGES.values()


def modality_named(text: str) -> str | None:
    code = _MODALITY_SPELLINGS.get(text.strip().upper(), text.strip().upper())
    return code if code in _MODALITIES else None
