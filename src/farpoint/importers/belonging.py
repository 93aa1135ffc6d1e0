"""Checks that the files of a record are of one patient and one visit, and that none is left out."""

import collections
import itertools
import re
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from farpoint.errors import SetupError
from farpoint.importers import path_words
from farpoint.importers.file_names import MASK, is_content_word, is_protocol_word, split_name
from farpoint.importers.scan import scan_name

_WILDCARD = re.compile(r"[*?]|\[.*?\]")
_SEPARATORS = "-_. "
_LATE_SERIES = 10
"""Lower numbers of two patients' series often follow each other by chance."""
_BOUNDARY = re.compile(r"[-_. ]+|(?<=[^0-9])(?=[0-9])")
_YEAR = "(?:19[5-9]|20[0-4])[0-9]"
_VISIT = re.compile(
    r"(?<![a-z0-9])(?:(?P<entity>sub|ses|run)-(?P<label>[a-z0-9]+)"
    r"|(?P<word>session|ses|visit|timepoint|tp|week|wk|month|year|day|fu|study|exam)[-_ ]?"
    r"(?P<number>[0-9]+)"
    r"|(?P<stage>baseline|follow[-_ ]?up|(?:pre|mid|post)[-_ ]?(?:op|rt|tx|treatment|therapy)"
    r"|[0-9]+[-_ ]?(?:day|week|month|year)s?|(?<=/)(?:bl|fu)(?=/))(?![a-z])"
    rf"|(?P<date>(?:19|20)[0-9]{{2}}[-_]?[01][0-9][-_]?[0-3][0-9]"
    rf"|(?<![0-9]\.)(?:{_YEAR}\.[01][0-9]\.[0-3][0-9]|[0-3][0-9][-_.][0-3][0-9][-_.]{_YEAR})"
    r"(?!\.[0-9]))(?![0-9])"
    rf"|(?<=/)(?:(?P<phase>pre|post|before|after)|(?P<version>v[0-9]+)|(?P<when>{_YEAR}))(?=/))"
)
_REGISTERED = re.compile(r"(?<![a-z])(co-?)?registered", re.IGNORECASE)
_ENTITY = re.compile(
    r"(?<=[_/])(sub|task|acq|ce|trc|rec|dir|run|mod|echo|flip|inv|mt|part|proc|hemi|space|res|den"
    r"|atlas|seg|label|desc|chunk|sample|stain|voi|nuc)-[a-zA-Z0-9]+(?=_)"
)
"""The keys of BIDS that name no visit."""
_FIRST_VISIT = re.compile("|baseline|bl|pre.*")
_COUNTED_FROM_ONE = ("ses", "session", "visit", "timepoint", "tp")
"""In contrast, `fu1` and `year1` come after a baseline."""
_SIDE = re.compile(r"(?<![a-z])(left|right)(?![a-z])")
_WITHIN_A_VISIT = ("run", "phase")
"""Scans of one visit may differ in these, but a mask is drawn on one of them."""
_BESIDE_A_VISIT = {*_WITHIN_A_VISIT, "sub", "study", "exam", "date", "version", "when"}
"""All other words name the visit itself, so `baseline` is not `month6`."""


class Member(NamedTuple):
    """One of a record's scans."""

    path: Path
    inside: Path
    """Within the folder that was imported. For a series of files, their folder's."""
    patient: str
    is_mask: bool
    patterns: Sequence[str]
    is_apart: bool
    """It need not line up with the others."""
    study: str
    frame_of_reference: str
    field: str
    is_same_visit: bool
    """The steward says that the words in its path name no other visit."""


class _Mention(NamedTuple):
    """What a path says of its visit."""

    label: str
    """As it is compared."""
    text: str
    """As a pattern would have it, without separators."""


def require_one_patient(members: Sequence[Member], records: Collection[str]) -> None:
    """`records` has the names of all records."""
    named = [each for each in members if each.patient]
    for each in named:
        if each.patient != named[0].patient:
            raise _strangers(each, named[0], "patient ID")
    nested = [each for each in members if len(each.inside.parts) > 1 and _is_file(each)]
    stems = {each.path: split_name(each.path.name)[0] for each in nested}
    for each in nested:
        stem, folder = stems[each.path], each.inside.parts[0]
        # Bare numbers may count a folder's files.
        is_name = not stem.isdecimal() or folder in stems.values()
        others = [head for head in _heads(stem) if head in records and not head.isdecimal()]
        is_own = _bare(folder) in _bare(stem)
        is_another = stem in records or _are_siblings(stem, folder)
        if (is_name and stem != folder and is_another) or (others and not is_own):
            raise _misplaced(each, stem)
    scans = [each for each in members if not each.is_mask]
    paths = {each.path for each in members}
    for mask in (each for each in nested if each.is_mask and not each.is_apart):
        place = mask.inside.parent
        is_asked = _is_asked(_Mention(_bare(place.name), _bare(place.name)), mask)
        if any(each.inside.parent == place for each in scans) or is_asked:
            continue
        for scan in (each for each in scans if len(each.inside.parts) == len(place.parts) + 1):
            if (twin := mask.path.with_name(scan.path.name)) not in paths and twin.is_file():
                raise SetupError(
                    f"{mask.path} would be the mask of {scan.path}, but lies beside {twin}: pick "
                    "that scan, or name the mask's folder in --match if it fits both"
                )


def require_no_other_record(members: Sequence[Member], spellings: Collection[str]) -> None:
    """Another record's name counts anywhere in a path. `spellings` has each one's `spelling`."""
    nested = [each for each in members if len(each.inside.parts) > 1 and not each.patient]
    in_scans: set[str] = set()
    for each in sorted(nested, key=lambda each: each.is_mask):
        folder, *names = each.inside.parts
        own = path_words.spelling(folder)
        asked = path_words.spelling(_WILDCARD.sub(" ", " ".join(each.patterns)))
        for name in names:
            phrases = path_words.phrases_of(scan_name(name))
            protocol = {*filter(is_protocol_word, phrases)}
            is_own = own in phrases.values()
            for phrase, spelled in phrases.items():
                is_number = phrase.replace(" ", "").isdecimal()
                is_sibling = len(phrase) > 2 and not is_number and _are_siblings(spelled, own)
                if is_number:
                    # Short numbers count files, and those of scans count series.
                    is_name = len(phrase) > 2 and each.is_mask and phrase not in in_scans
                elif phrase in protocol and len(protocol) > 1:
                    # `p2` is an acceleration in `sag_p2_iso`.
                    is_name = each.is_mask and phrase not in in_scans
                else:
                    is_name = len(phrase) > 1 and not is_content_word(phrase)
                is_longer = spelled != own and f" {own} " in f" {spelled} "
                is_other = (spelled in spellings or is_sibling) and (is_longer or not is_own)
                if is_name and is_other and f" {spelled} " not in f" {asked} ":
                    cure = ", or if that means no record here, have it in this field's --match"
                    raise _misplaced(each, phrase, cure)
            in_scans.update(() if each.is_mask else phrases)


def _misplaced(member: Member, name: str, cure: str = "") -> SetupError:
    return SetupError(
        f"{member.path} is in the folder of {member.inside.parts[0]!r}, but is named after "
        f"{name!r}: move it, or correct its name{cure}"
    )


def require_one_visit(members: Sequence[Member]) -> None:
    """Scans of several visits are one record only if the patterns ask for those visits."""
    scans: list[Member] = []
    for each in sorted(members, key=lambda each: each.is_mask):
        for word, own in () if each.is_apart else _visit(each.inside).items():
            is_meant = word in _WITHIN_A_VISIT or _REGISTERED.search(each.inside.name)
            if _is_asked(own, each) or (is_meant and not each.is_mask):
                continue
            verdicts = [(_agrees(each, word, scan), scan) for scan in scans]
            others = [scan for verdict, scan in verdicts if verdict is False]
            if others and not any(verdict for verdict, _ in verdicts):
                raise _strangers(each, others[0], "visit")
        if not each.is_mask:
            scans.append(each)
    dicom = [each for each in members if each.study and not each.is_apart]
    for one, other in itertools.pairwise(dicom):
        # Visits that their paths tell apart were asked for, or refused above.
        is_asked = _visit(one.inside) != _visit(other.inside) and other.patterns
        if one.study != other.study and not (_are_registered(one, other) or is_asked):
            raise SetupError(
                f"{one.path} and {other.path} would be one record, but they differ in their study "
                "and frame of reference, as two visits do: give each record its own files, "
                "register them, or give --own-grid FIELD if they need not line up"
            )


def require_one_side(members: Sequence[Member]) -> None:
    """A mask of the left knee does not go with scans of the right, unless a pattern asks for it."""
    scans = [each for each in members if not each.is_mask]
    for mask in (each for each in members if each.is_mask and not each.is_apart):
        own = _sides(_names(mask)) - _sides(mask.patterns)
        shown = [_sides(_names(each)) for each in scans]
        if own and shown and all(each and not each & own for each in shown):
            raise SetupError(
                f"{mask.path} and {scans[0].path} are named after different sides: give each "
                "record its own files, or name the mask's side in --match if that is meant"
            )


def _sides(names: Sequence[str]) -> set[str]:
    return {*_SIDE.findall("/".join(names).lower())}


def require_agreeing_names(members: Sequence[Member]) -> None:
    """Any word may name a visit, so two paths must not each have one that the other lacks.

    Between DICOM series, the headers decide.
    """
    scans: list[Member] = []
    for each in sorted(members, key=lambda each: each.is_mask):
        if each.is_mask and not each.is_same_visit:
            _require_no_sibling(each, scans)
        is_free = each.is_apart or each.is_same_visit
        others = [] if is_free else [e for e in scans if not (e.study and each.study)]
        clashes = [(scan, _doubt(each, scan)) for scan in others]
        # A mask may be drawn on any of the scans.
        fitting = [scan for scan, clash in clashes if each.is_mask and not clash]
        shared = {word for scan in fitting for word in _all_words(scan, each)}
        for scan, clash in clashes:
            if clash and not (clash[0] and {*path_words.words_of(clash[:1])} <= shared):
                raise _unlike(each, scan, *(repr(word) if word else "no visit" for word in clash))
        if not each.is_mask:
            scans.append(each)


def _doubt(member: Member, scan: Member) -> tuple[str, str] | None:
    """What each of two paths has that could be its visit."""
    tests = (_clash, _lone_visit, _lone_folder, _counted_visits)
    return next(filter(None, (test(member, scan) for test in tests)), None)


def _lone_folder(member: Member, scan: Member) -> tuple[str, str] | None:
    """A mask that names no visit may lie above its scan's folder, but not the reverse."""
    if own := next(filter(_names_a_visit, _unexplained_folders(member, scan)), None):
        return own, ""
    other = next(filter(_names_a_visit, _unexplained_folders(scan, member)), None)
    return ("", other) if other and not member.is_mask else None


def _names_a_visit(folder: str) -> bool:
    """Any other word is more often an organ, a tool, a sequence or a step of the work."""
    name = "-".join(path_words.tokens_of(folder))
    return bool(_visit(Path("a", name, "a")).keys() - {*_WITHIN_A_VISIT, "sub", "version"})


def _unexplained_folders(member: Member, other: Member) -> Iterator[str]:
    """Those of which neither a list, a pattern nor the other path knows a word."""
    # What both paths say of their visits has been compared.
    shared = _visit(member.inside).keys() & _visit(other.inside).keys()
    if not _is_file(member) or member.study or shared - {"sub", "run"}:
        return
    asked = _asked(member)
    known = {*_all_words(other, member), *_no_labels(member)}
    for tokens in _tokens(member, other)[:-2]:
        words = path_words.words_of(tokens)
        unknown = [e for e in words if e not in known and not path_words.is_asked(e, asked)]
        # Exports number the folders of their series.
        is_series = not member.is_mask and all(map(str.isdigit, words))
        if words and unknown == words and not (is_series or _has_listed_word(tokens)):
            yield " ".join(tokens)


def _has_listed_word(tokens: Sequence[str]) -> bool:
    words = (*tokens, *path_words.words_of(tokens))
    is_visit = _VISIT.fullmatch("-".join(tokens))
    return not is_visit and any(_is_listed(each) and not each.isdigit() for each in words)


def _counted_visits(member: Member, scan: Member) -> tuple[str, str] | None:
    """A study's first series is its localiser, so `t1_1` and `flair_2` may well count visits."""
    both = (member, scan)
    if member.is_mask or not all(map(_is_file, both)):
        return None
    # A number in front sets the files' order.
    own, other = (
        [e for e in _tokens(one, two)[-2][1:] if re.fullmatch("[0-9]", e) and e not in _asked(one)]
        for one, two in (both, both[::-1])
    )
    if not (len(own) == len(other) == 1 and own != other and min(*own, *other) <= "1"):
        return None
    # A converter that numbers files by their series also writes these.
    notes = (each.path.with_name(f"{scan_name(each.path.name)}.json") for each in both)
    return None if all(map(Path.is_file, notes)) else (own[0], other[0])


def require_no_rival_visit(members: Sequence[Member]) -> None:
    """A mask that names no visit could be of one whose scan no pattern picked."""
    scans = [each for each in members if not each.is_mask]
    paths = {each.path for each in members}
    for mask in (e for e in members if e.is_mask and not (e.is_apart or e.is_same_visit)):
        if not all(_is_picked_visit(each, mask) for each in scans):
            continue
        for scan in scans:
            _, visit, *rest = scan.inside.parts
            for folder in sorted(scan.path.parents[len(rest)].iterdir()):
                twin = folder.joinpath(*(each.replace(visit, folder.name) for each in rest))
                is_visit = not _has_listed_word(path_words.tokens_of(folder.name))
                is_visit &= _names_a_visit(visit) or _names_a_visit(folder.name)
                if is_visit and twin not in paths and twin.is_file():
                    raise SetupError(
                        f"{mask.path} names no visit, so it could be the mask of {scan.path} or "
                        f"of {twin}: move it beside its scan, or if it is of the first, give "
                        f"--same-visit {mask.field}"
                    )


def _is_picked_visit(scan: Member, mask: Member) -> bool:
    is_nested = len(scan.inside.parts) > 2 and bool(scan.patterns)
    return is_nested and any(_unexplained_folders(scan._replace(patterns=()), mask))


def _unlike(member: Member, scan: Member, own: str, other: str) -> SetupError:
    return SetupError(
        f"{member.path} has {own} in its path where {scan.path} has {other}, so they could be of "
        "one visit, or of two visits or patients: give each record its own files, or if they "
        f"belong together, give --same-visit {member.field}"
    )


def _require_no_sibling(mask: Member, scans: Sequence[Member]) -> None:
    """Names at one depth that differ only in their numbers, whatever else the paths share."""
    if not (scans and _is_file(mask)) or re.search("[0-9]", " ".join(mask.patterns)):
        return
    siblings = [
        [pair for pair in zip(_names(mask), _names(each), strict=False) if _are_siblings(*pair)]
        for each in scans
    ]
    if all(siblings):
        raise _unlike(mask, scans[0], *map(repr, siblings[0][0]))


def _lone_visit(member: Member, scan: Member) -> tuple[str, str] | None:
    """A path that names no visit goes with a first one, but hardly with a later one."""
    own, other = (
        {word: e for word, e in _visit(each.inside).items() if word not in _BESIDE_A_VISIT}
        for each in (member, scan)
    )
    # Loose files are paired by their names, and a record's own name is that of all its files.
    named = _visit(Path(*member.inside.parts[:1])) or _visit(Path(*scan.inside.parts[:1]))
    if (own and other) or named.keys() - _BESIDE_A_VISIT:
        return None
    for word, each in (own or other).items():
        is_first = each.label == "1" and word in _COUNTED_FROM_ONE
        if not (is_first or _FIRST_VISIT.fullmatch(each.label) or _is_asked(each, member)):
            return (each.text, "") if own else ("", each.text)
    return None


def _clash(member: Member, scan: Member) -> tuple[str, str] | None:
    both = (member, scan)
    names = _tokens(member, scan), _tokens(scan, member)
    asked = [_asked(each) for each in both]
    no_labels = list(map(_no_labels, both))
    if member.is_mask:
        own, other = map(path_words.marks_of, names, no_labels)
        return path_words.clash(own, other, asked[0], ())
    has_agent = [any(map(path_words.names_an_agent, names))] * 2
    own, other = map(path_words.channel_marks_of, names, no_labels, asked, has_agent)
    if not any(map(_is_file, both)):
        # Exports number the folders of their series.
        own, other = (each._replace(numbers=[], labels=[]) for each in (own, other))
    elif numbers := path_words.numbered_folders(names[0][:-2], names[1][:-2], *asked):
        return numbers
    return path_words.clash(own, other, *asked)


def _no_labels(member: Member) -> list[str]:
    """Neither the record's own number nor those of a series' folders stand for a word."""
    record, *names = (re.findall("[0-9]+", each) for each in member.inside.parts or ("",))
    return path_words.words_of([e for e in itertools.chain(*names) if member.study or e in record])


def _asked(member: Member) -> list[str]:
    """The words of its patterns. A field of scans may also be named after its visit."""
    field = "" if member.is_mask or member.field == "scans" else member.field
    text = _WILDCARD.sub(" ", " ".join([*member.patterns, field]))
    return path_words.words_of(path_words.tokens_of(text))


def _all_words(member: Member, other: Member) -> list[str]:
    text = " ".join([*member.inside.parts[1:], *(e.text for e in _visit(member.inside).values())])
    return path_words.words_of(
        [*path_words.tokens_of(text), *itertools.chain(*_tokens(member, other))]
    )


def _tokens(member: Member, other: Member) -> list[list[str]]:
    """Those of each name below the record's own, less those that were compared as visits."""
    record, *names = member.inside.parts or ("",)
    if names and member.inside.name == member.path.name:
        names[-1] = scan_name(names[-1])
        if other.study:
            # The numbers in a series' folders have no bearing on those in a file's name.
            names[-1] = re.sub(r"(?<![tT])[0-9]+", " ", names[-1])
    text = "/".join(["", *names, ""])
    if not record.isdecimal():
        text = re.sub(rf"(?<![^\W_]){re.escape(record)}(?![^\W_])", " ", text, flags=re.IGNORECASE)
    text = _ENTITY.sub(" ", text) if record.startswith("sub-") else text
    text = re.sub("(?<=[a-z]{2})(?=[A-Z][a-z])", " ", text).lower()
    compared = _visit(other.inside).keys() - {"phase"}

    def unless_compared(found: re.Match[str]) -> str:
        return " " if _visit(Path(f"a/{found[0]}/a")).keys() & compared else found[0]

    return list(map(path_words.tokens_of, _VISIT.sub(unless_compared, text).split("/")))


def require_a_match(unmatched: Sequence[Path], matched: Sequence[tuple[str, str]]) -> None:
    """Each loose file that no pattern picks must be of a record in which one does pick a file.

    `matched` has each picked file's name and the pattern. A record may be named before what the
    pattern picks or after it, so both must agree unless the picked files show which it is.
    """
    by_pattern = collections.defaultdict(set)
    for name, pattern in matched:
        by_pattern[pattern].add(_around(pattern, name.lower()))
    names = [scan_name(path.name).lower() for path in unmatched]
    are_counted = _are_counted([*names, *{name for name, _ in matched}])
    known: set[tuple[str, str]] = set()
    for pattern, around in by_pattern.items():
        heads, tails = ({*each} for each in zip(*around, strict=True))
        if around == {("", "")} and not _WILDCARD.search(pattern.rstrip("*")):
            # It asks for one file by its whole name.
            return
        # After a record's name, a converter may put the protocol and the number of the series.
        if len(heads) == len(around) > 1 and len({*map(_unlisted, tails)}) == 1 and not are_counted:
            known |= {(head, "") for head in heads}
        elif len(heads) == 1 < len(tails):
            known |= {("", tail) for tail in tails}
        else:
            known |= around
    known |= {(head, split_name(tail)[0]) for head, tail in known}
    is_one_record = known == {("", "")}
    known |= {(split_name(name.lower())[0], "") for name, _ in matched}
    known.discard(("", ""))
    is_numbered = any(re.match(r"[\W_]*[0-9]", each) for each in by_pattern)
    owners = {head for head, _ in known}
    uses = collections.Counter(
        word
        for _, word in {
            (head, word)
            for name in (*names, *(name.lower() for name, _ in matched))
            for head in owners.intersection(_heads(name))
            for word in path_words.tokens_of(name[len(head) :])[:1]
        }
    )
    shared = {word for word, count in uses.items() if count > 1}
    for path, name in zip(unmatched, names, strict=True):
        owner, _ = split_name(name)
        tails = {owner[found.end() :] for found in _BOUNDARY.finditer(owner)} | {"", name, owner}
        joined = re.fullmatch("(.*?[0-9])([a-z].*)", name)
        heads = {joined[1]} if joined and split_name(joined[2])[1] is not None else set()
        # `case_2_ct` is not of the record `case`.
        heads |= {
            head
            for head in _heads(name)
            if is_numbered or not re.match(r"[-_. ][0-9]+[-_. ]", name[len(head) :])
        }
        is_known = any(
            (head, tail) in known and not _is_longer(name, head, tail, shared)
            for head, tail in itertools.product({"", owner, *heads}, tails)
        )
        if not (is_known or (is_one_record and re.fullmatch(r"[^\W\d_]*", owner))):
            raise SetupError(
                f"--match picks no scan of the record of {path}, unless that is a further file of "
                "another record: correct --match, give each record a folder, move that file out, "
                "or give --each-scan if only the files that match are wanted"
            )


def _are_counted(names: Sequence[str]) -> bool:
    """Series are numbered anew for each patient. One count through all files numbers records."""
    numbers = [int(found[0]) for each in names if (found := re.search(r"(?<=[-_. ])[0-9]+$", each))]
    if len({*numbers}) < len(names) or not numbers:
        return False
    is_late_run = min(numbers) >= _LATE_SERIES and max(numbers) - min(numbers) < len(numbers)
    has_other_numbers = any(re.search("[0-9][^0-9]", each) for each in names)
    return min(numbers) <= 1 or (is_late_run and not has_other_numbers)


def _is_listed(token: str) -> bool:
    return token.isdigit() or is_content_word(token) or is_protocol_word(token)


def _unlisted(text: str) -> str:
    tokens = (each for each in path_words.tokens_of(text) if not _is_listed(each))
    return re.sub("[0-9]+", "", " ".join(tokens))


def _is_longer(name: str, head: str, tail: str, shared: Collection[str]) -> bool:
    """Whether the record's name may go on, as `ann` does in `ann_lee` and `art_lee_ann`."""
    rest = name.removeprefix(head).removesuffix(tail)
    tokens = [each for each in path_words.tokens_of(rest) if not each.isdigit()]
    # A name that ends in a number is whole, so one further word names a kind of file.
    words_min = 1 if head[-1:].isalpha() else 2
    if len(tokens) < words_min or split_name(name)[1] == MASK:
        return False
    if head:
        return name.startswith(head) and not (_is_listed(tokens[0]) or tokens[0] in shared)
    return tail.isalpha() and is_protocol_word(tokens[-2]) and not _is_listed(tokens[-1])


def _around(pattern: str, name: str) -> tuple[str, str]:
    """What a file's name has before the pattern's first plain text, and after the word of it."""
    parts = _WILDCARD.split(scan_name(pattern.lower().rstrip("*.")))
    literal = next(filter(None, parts), "")
    if not literal or literal not in name:
        return split_name(name)[0] or name, ""
    head, _, tail = name.partition(literal) if parts[0] else name.rpartition(literal)
    if literal[-1].isalnum():
        tail = re.sub("^[a-z]+", "", tail)
    head = head.rstrip(_SEPARATORS)
    return split_name(head)[0] or head, tail.lstrip(_SEPARATORS)


def _heads(name: str) -> list[str]:
    return [name[: found.start()] for found in re.finditer(r"[-_. ]|$", name)]


def _is_file(member: Member) -> bool:
    return member.inside.name == member.path.name and not member.patient


def _names(member: Member) -> list[str]:
    """Those below the record's own folder."""
    names = list(member.inside.parts[1:])
    return [*names[:-1], split_name(names[-1])[0]] if names and _is_file(member) else names


def _are_siblings(one: str, other: str) -> bool:
    """Names that differ only in their numbers, as `p1` and `p2`."""
    texts = [re.sub("[0-9]+", "0", each.lower()) for each in (one, other)]
    numbers = [[*map(int, re.findall("[0-9]+", each))] for each in (one, other)]
    return texts[0] == texts[1] and numbers[0] != numbers[1]


def _visit(path: Path) -> dict[str, _Mention]:
    mentions = {}
    for found in _VISIT.finditer(str(path).lower()):
        label, text = _bare(found[str(found.lastgroup)]).lstrip("0"), _bare(found[0])
        if date := found["date"]:
            is_year_last = re.match("[0-9]{2}[-_.]", date)
            label = text[4:] + text[:4] if is_year_last else text
            text = label[:4]
        mentions[found["entity"] or found["word"] or str(found.lastgroup)] = _Mention(label, text)
    return mentions


def _agrees(member: Member, word: str, scan: Member) -> bool | None:
    """None if the scan's path does not say."""
    own, other = _visit(member.inside), _visit(scan.inside)
    if word == "date" and _are_registered(member, scan):
        return True
    if word in other:
        return own[word].label == other[word].label
    if any(own[word].label == other[each].label for each in other.keys() - _BESIDE_A_VISIT):
        return None
    names = other.keys() - _BESIDE_A_VISIT
    return False if word not in _BESIDE_A_VISIT and names and not names & own.keys() else None


def _are_registered(one: Member, other: Member) -> bool:
    return bool(one.frame_of_reference) and one.frame_of_reference == other.frame_of_reference


def _is_asked(visit: _Mention, member: Member) -> bool:
    """A field of scans may also be named after its visit."""
    # A date is asked for by its year.
    whole = re.compile(re.escape(visit.text) + ("" if visit.text.isdigit() else "(?![0-9])"))
    label = re.compile(rf"(?<![a-z0-9])0*{re.escape(visit.label or '0')}(?![0-9])")
    asked = [*member.patterns, "" if member.is_mask else member.field]
    # Separators go, but not those between numbers: `ses-1_3T` has `ses1`.
    joined = (re.sub("(?<![0-9])[-_. ]|[-_. ](?![0-9])", "", each.lower()) for each in asked)
    return any(map(whole.search, joined)) or any(label.search(each.lower()) for each in asked)


def _bare(text: str) -> str:
    return re.sub("[-_. ]", "", text.lower())


def _strangers(one: Member, other: Member, topic: str) -> SetupError:
    cure = ", or if that is meant, name both visits in --match or give --own-grid FIELD"
    cure = cure if topic == "visit" else ""
    return SetupError(
        f"{one.path} and {other.path} would be one record, but they differ in their {topic}: "
        f"give each record its own files{cure}"
    )
