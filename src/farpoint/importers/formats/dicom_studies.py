"""Tells a study's scans from the localisers and screenshots that scanners add to it."""

import dataclasses
import re
from collections.abc import Sequence

import numpy as np

from farpoint.importers.formats.dicom_headers import Series, Slice

_PROJECTIONS = ("DX", "IO", "MG", "PX", "RF", "XA")
_STACK_SLICES_MIN = 3
_LOCALISER = re.compile(
    r"locali[sz]er|scout|topogram|surview|(?<![a-z])(survey|loc)(?![a-z])", re.IGNORECASE
)
_LOCALISER_SLICES_MAX = 20
"""A functional "localiser", or a whole volume by that name, has more."""


def scans_proper(slices: Sequence[Slice]) -> list[Slice]:
    """A localiser or a screenshot is passed over only in a study that has a volume."""
    by_series: dict[Series, list[Slice]] = {}
    for each in slices:
        by_series.setdefault(each.series, []).append(each)
    settled = [each for members in by_series.values() for each in _settled(members)]
    studies = {
        (each.series.patient, each.series.study)
        for each in settled
        if each.position and not (each.is_localiser or each.is_screenshot)
    }
    return [
        each
        for each in settled
        if not (each.is_localiser or each.is_screenshot)
        or (each.series.patient, each.series.study) not in studies
    ]


def _settled(series: Sequence[Slice]) -> Sequence[Slice]:
    """What only the whole series shows."""
    first = series[0]
    cosines = {each.cosines for each in series if len(each.cosines) == 6}
    planes = {int(np.abs(np.cross(each[:3], each[3:])).argmax()) for each in cosines}
    if first.meaning.modality in _PROJECTIONS:
        # A radiograph may state where the detector was. Tomosynthesis has a stack of slices.
        depths = {each.position[at] for each in series for at in planes if len(each.position) == 3}
        if len(planes) > 1 or len(depths) < _STACK_SLICES_MIN:
            return [dataclasses.replace(each, position=()) for each in series]
    elif first.meaning.modality in ("CT", "MR"):
        # MR scanners seldom mark their localisers as such.
        is_small = len(planes) > 1 or len(series) <= _LOCALISER_SLICES_MAX
        if len(planes) == 3 or (is_small and _LOCALISER.search(first.description)):
            return [dataclasses.replace(each, is_localiser=True) for each in series]
    return series
