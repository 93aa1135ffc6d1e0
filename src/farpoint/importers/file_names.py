"""What a file's name says: whose scan it is, and which part of that record."""

import re
import zlib

from farpoint.importers.scan import scan_name

MASK = "mask"
_MASK_WORDS = "(?:masks?|segs?|segmentations?|labels?|labelmaps?|gt|truth|rois?|dseg|annotations?)"
_PLAIN_WORDS = "(?:image|imaging|img|scan|volume)"
_CHANNELS = {
    **dict.fromkeys(("t1", "t1w", "t1n"), "T1"),
    **dict.fromkeys(("t1c", "t1ce", "t1gd"), "T1c"),
    **dict.fromkeys(("t2", "t2w"), "T2"),
    **dict.fromkeys(("flair", "t2f"), "FLAIR"),
    **dict.fromkeys(("pd", "pdw"), "PD"),
    **dict.fromkeys(("pet", "pt"), "PET"),
    **dict.fromkeys(("mr", "mri"), "MR"),
    **{word: word.upper() for word in ("adc", "bold", "ct", "dwi", "swi")},
}
_WORDS = "|".join([_MASK_WORDS, _PLAIN_WORDS, *_CHANNELS])
_ENDING = re.compile(rf"(?:^|[-_. ])({_WORDS})$", re.IGNORECASE)
_BEGINNING = re.compile(rf"({_MASK_WORDS}|{_PLAIN_WORDS})[-_. ]?([0-9].*)", re.IGNORECASE)
_MASK_WORD = re.compile(rf"{_MASK_WORDS}(Tr|Ts)?", re.IGNORECASE)
_CONTENT = re.compile(
    rf"({_WORDS}|data|file|serie|dicom|dcm|nifti|nii|nrrd|png|jpe?g|tiff?|gz|anat|func|perf|fmap"
    r"|raw|orig|original|(pre)?processed|resampled|cropped|(co)?registered|reg|norm|normali[sz]ed"
    r"|input|output|target|ground|groundtruth|manual|auto|expert|consensus|rater|reader|contour"
    r"|rtstruct|structure|binary|vol|photo|picture|xray|us|suv|cta|mra|dti|dce|contrast|mprage"
    r"|totalseg(mentator)?|slicer|itksnap|freesurfer|nnunet|prediction|derivative|export|converted"
    r"|[ft]?se|gre|epi|stir|fs"
    r"|ax|axial|tra|sag|sagittal|cor|coronal|[234]d|mm|left|right|whole|body|organ|lesion|tumou?r"
    r"|nodule|vessel|bone|[gcp]tv[a-z]?|head|neck|brain|chest|thorax|lung|heart|breast|abdomen"
    r"|liver|spleen|pancreas|kidney|pelvis|prostate|spine|knee|skin)s?(tr|ts)?"
)
_PROTOCOL = re.compile(
    r"vibe|tirm?|space|spc|blade|propeller|haste|ssfse|trufi|fiesta|ciss|bravo|cube|lava|thrive"
    r"|vista|f?spgr|[bt]?[ft]fe|frfse|flash|mpr|mp2rage|dixon|spair|spir|ir|fl[23]d|ep2d|diff"
    r"|trace|tracew|resolve|tof|asl|dark|fluid|da|fl|fat|water|sat|fatsat|iso|ns|nd|wip|sense"
    r"|st[12]w|gad|gd|ce|c|km|(non|pre|post)contrast|(pre|post)(gad|gd)|native|art|arterial|ven"
    r"|venous|portal|delayed|phase|ac|nac|ctac|fdg|wb|soft|thin|thick|mip|localizer|scout|ph|real"
    r"|p[2-4]|e[0-9]|b[0-9]{3,4}|b0|b50|[0-9]+(p[0-9]+)?(mm|iso)|[137]t"
)
_BIDS_SUBJECT = re.compile(r"(sub-[a-zA-Z0-9]+)(_[a-z]+-[a-zA-Z0-9]+)+")


def split_name(file_name: str) -> tuple[str, str | None]:
    """`p1_t1.nii` is part "T1" of "p1". The part is empty for a word like "image", else None."""
    rest, words = scan_name(file_name), []
    while ending := _ENDING.search(rest):
        rest = rest[: ending.start()]
        words.append(ending[1].lower())
    if not words and (beginning := _BEGINNING.fullmatch(rest)):
        rest, words = beginning[2], [beginning[1]]
    if subject := _BIDS_SUBJECT.fullmatch(rest):
        rest = subject[1]
    if any(map(is_mask_word, words)):
        return rest, MASK
    channels = [_CHANNELS[word] for word in reversed(words) if word in _CHANNELS]
    return rest, " ".join(channels) if words else None


def is_mask_word(word: str) -> bool:
    return bool(_MASK_WORD.fullmatch(word))


def is_content_word(word: str) -> bool:
    """Whether it says what a file holds, and so not whose it is or when it was made."""
    return bool(_CONTENT.fullmatch(word))


def is_protocol_word(word: str) -> bool:
    """Whether it says how a scan was made, in which the scans of one visit may differ."""
    return bool(_PROTOCOL.fullmatch(word))


def names_a_mask(field: str) -> bool:
    return is_mask_word(re.split(r"[-_. ]", field)[-1])


def words_in(text: str) -> set[str]:
    """With each usual channel in its one spelling."""
    return {channel_named(word).casefold() for word in re.findall(r"[^\W_]+", text)}


def is_usual_channel(name: str) -> bool:
    return all(word in _CHANNELS.values() for word in name.split(" "))


def checksum(text: str) -> str:
    """Stands for a header's text, which must not be stored, so that it can still be compared."""
    return f"{zlib.crc32(text.casefold().encode(errors='surrogateescape')) & 0xFFFF:04x}"


def channel_named(text: str) -> str:
    """The one spelling of a usual channel, so that sites whose tools differ agree."""
    return _CHANNELS.get(text.lower(), text)
