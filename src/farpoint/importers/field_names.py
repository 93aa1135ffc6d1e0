"""Keeps a patient's name or number from becoming a field's name, which researchers see.

Nothing tells `smith` from `albumin`, so a name that only a file gives must be of listed words.
A word that the list lacks costs the steward an option, and never shows a name.
"""

import re
import shlex
from collections.abc import Iterable
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers.file_names import channel_named, is_mask_word, is_usual_channel

_PLAIN = re.compile(
    r"(scan|image|img|volume|vol|slice|patch|frame|pixel|voxel|photo|picture|signal|serie|array|arr"
    r"|input|output|feature|feat|embedding|vector|covariate|predictor|value|sample|record|row|table"
    r"|target|outcome|response|score|grade|stage|group|site|weight|height|age|sex|gender|bmi|dose"
    r"|time|event|duration|survival|status|censored|treatment|risk|class|classe|category|categorie"
    r"|diagnosis|diagnose|finding|lesion|tumou?r|organ|box|boxe|landmark|point|coord|heatmap|map"
    r"|clinical|demographic|lab|vital|gene|expression|radiomic|tabular|meta|metadata|data|dataset"
    r"|ecg|ekg|eeg|xray|cxr|ray|oct|us|ultrasound|fundus|mammogram|suv|hu|rgb|gr[ae]y"
    r"|chest|brain|head|lung|liver|heart|kidney|breast|prostate|skin|knee|abdomen"
    r"|train|training|test|testing|val|valid|validation|split|fold|all|new|old|more|extra|first"
    r"|second|big|large|small|full|raw|final|norm|normali[sz]ed|scaled|resized|cropped|clean"
    r"|id|idx|index|indice|token|attention|length|count|size|shape|type|code|flag|level|rate|year"
    r"|day|month|spacing|affine|bbox|bboxe|keypoint|position|offset|logit|prob|probability|latent"
    r"|sequence|waveform|spectrogram|video|clip|audio|text|view|channel|modality|depth|noise|noisy"
    r"|mean|std|eval|dev|source|domain|cohort|condition|disease|severity|mortality|smoker|smoking"
    r"|pulse|pressure|temperature|glucose|cholesterol|creatinine|albumin|ha?emoglobin|biomarker"
    r"|measurement|(pre)?processed|onehot|binary)s?"
)
_LETTER = re.compile(r"[a-z]|[xy]s|[xy](train|test|val)|(train|test|val)[xy]")
_SIZE = re.compile(r"[0-9]|[1-4]d|28|32|64|96|128|224|256|512")
_SOMEBODY = re.compile(
    r"(?<![a-z])(id|idx|index|record|row|sample|code)s?[-_. ]*[0-9]", re.IGNORECASE
)
_UNNAMED = re.compile("arr_[0-9]{1,2}")
"""As NumPy calls the arrays that it is given without names."""


def require_plain_file_name(name: str, path: Path) -> None:
    if not _is_plain(name):
        raise SetupError(
            f"researchers would see the name of {path} as its field's, and it could identify "
            "somebody: name the field, as in scans=PATH"
        )


def require_plain_array_names(names: Iterable[str], path: Path) -> None:
    if doubtful := [each for each in names if not (_is_plain(each) or _UNNAMED.fullmatch(each))]:
        options = " ".join(f"--match {shlex.quote(f'{each}={each}')}" for each in doubtful)
        raise SetupError(
            f"researchers would see {doubtful[0]!r} in {path} as a field's name, and it could "
            "identify somebody: if each array is a patient's, stack them along axis 0 of one "
            f"array. If the names only say what the arrays hold, add {options:.400}"
        )


def _is_plain(name: str) -> bool:
    words = re.split(r"[-_. ]+|(?<=[a-z])(?=[A-Z])", name)
    # Single letters alone could be initials, and a number alone a patient's.
    is_short = sum(len(each) == 1 for each in words) > 1 or name.isdigit()
    return not (is_short or _SOMEBODY.search(name)) and all(map(_is_plain_word, words))


def _is_plain_word(word: str) -> bool:
    word = word.lower()
    numbered = re.fullmatch("([xy]|[a-z]{3,})[0-9]", word)
    bare = numbered[1] if numbered else word
    is_listed = any(each.fullmatch(bare) for each in (_PLAIN, _LETTER, _SIZE))
    return is_listed or is_mask_word(bare) or is_usual_channel(channel_named(word))
