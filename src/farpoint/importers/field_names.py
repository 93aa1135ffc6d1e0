"""Keeps a patient's name or number from becoming a field's name, which researchers see."""

import re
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
    r"|(pre)?processed|onehot|binary)s?"
)
_LETTER = re.compile(r"[a-z]|[xy]s|[xy](train|test|val)|(train|test|val)[xy]")
_SIZE = re.compile(r"[0-9]|[1-4]d|28|32|64|96|128|224|256|512")
_IDENTIFIER = re.compile(
    r"(?<![a-z])(pat|patient|participant|sub|subj|subject|case|mrn|id)[-_ ]?[0-9]"
    r"|^p[-_ ]?[0-9]{3}|[0-9]{5}|(19|20)[0-9]{2}[-_.][01][0-9]|[a-z]\^[a-z]"
    r"|[^\W\d][ ,_]+[^\W\d]+[ ,_]+(19|20)[0-9]{2}",
    re.IGNORECASE,
)


def require_plain_words(name: str, path: Path) -> None:
    """A file is often named after its patient, so only listed words pass."""
    words = re.split(r"[-_. ]+|(?<=[a-z])(?=[A-Z])", name)
    # Single letters alone could be initials, and a number alone a patient's.
    if (
        sum(len(each) == 1 for each in words) > 1
        or not all(map(_is_plain, words))
        or name.isdigit()
    ):
        raise SetupError(
            f"researchers would see the name of {path} as its field's, and it could identify "
            "somebody: name the field, as in scans=PATH"
        )


def require_no_identifier(name: str, path: Path) -> None:
    """An array in a file is mostly named for what it holds, so only likely identifiers stop it."""
    words = re.split("[ ,]+", name)
    is_person = len(words) > 1 and all(each.istitle() and not _is_plain(each) for each in words)
    if is_person or _IDENTIFIER.search(name):
        raise SetupError(
            f"researchers would see {name!r} in {path} as a field's name, and it could identify "
            "somebody: stack the records along axis 0 of one array, or name the field, as in "
            "scans=PATH --match NAME"
        )


def _is_plain(word: str) -> bool:
    word = word.lower()
    numbered = re.fullmatch("([xy]|[a-z]{3,})[0-9]", word)
    bare = numbered[1] if numbered else word
    is_listed = any(each.fullmatch(bare) for each in (_PLAIN, _LETTER, _SIZE))
    return is_listed or is_mask_word(bare) or is_usual_channel(channel_named(word))
