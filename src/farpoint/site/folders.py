"""Whether `state` and the stores are this site's, so that none is made or believed by accident.

A folder says whose it is by its stamp, an empty file named after the site. It says which of the
site's histories it belongs to by its copy of the catalogue, whose readers refuse any other. So the
care here is for a folder that has no catalogue:

- A missing one is never made, since its disk may not be mounted.
- An empty one catches up. But any that has no stamp is refused on another file system than it was
  on: that is how a mount point looks without its disk.
- One with datasets is believed only if it cannot replace or delete what another store holds.

Where that refuses a folder that is right, the steward claims it, with the changes that it holds at
that moment. A store is never taken for `state`, where no withdrawal would reach its records.
"""

import contextlib
import errno
import hashlib
import os
from collections.abc import Callable, Collection
from pathlib import Path

from farpoint.config import SiteConfig
from farpoint.errors import SetupError
from farpoint.site.durable import make_directory, sync_directory, touch_durably

CATALOGUE = "catalogue"
DISKS = "catalogue/disk/"
"""Before a folder's path, the catalogue's key for the file system that it last started on."""
HOME = "catalogue/home"
"""Where `state` was at the last change. A copy of the site, to rehearse on, has it elsewhere."""
_STAMP = "belongs-to-"
_DATASETS = frozenset({"format-1", "format-2"})
_LOGS = frozenset({"audit.sqlite", "grants.sqlite"})
_CONTENTS = _DATASETS | _LOGS | {CATALOGUE}

Lookup = Callable[[str], bytes | None]


class Refused(OSError):
    """To whoever would use it, a folder that is refused is one whose disk has failed."""

    def __init__(self, folder: Path, cause: str) -> None:
        super().__init__(errno.ENODEV, f"{folder} {cause}")


class Folders:
    def __init__(self, config: SiteConfig, silent: Collection[Path] = ()) -> None:
        """The `silent` folders do not answer, and are never touched."""
        self._silent = silent
        self._name = config.name
        self._stamp = _STAMP + config.name
        self.state = config.state.resolve()
        self._stores = [each.resolve() for each in config.stores if each not in silent]
        self._stores = [each for each in self._stores if each not in silent]
        self.paths = list(dict.fromkeys([self.state, *self._stores]))
        self.paths = [each for each in self.paths if each not in silent]
        self.signature = hashlib.sha256(config.name.encode() + bytes(self.state)).hexdigest()[:16]
        """It differs in a copy of the site, too."""
        self._claims = Path(CATALOGUE, f"claimed-by-{self.signature}")
        self._returns = Path(CATALOGUE, "came-back-with")

    def create(self) -> None:
        """Make a new site's folders. Any that is this site's already stays as it is."""
        if len(set(self._stores)) < len(self._stores):
            raise SetupError("`stores` names a folder twice: give each copy its own")
        for folder in self.paths:
            self.refuse_strangers(folder)
            if _CONTENTS & (names := _names_in(folder)) and self._stamp not in names:
                raise SetupError(
                    f"{folder} is in use, and does not say by which site: give an empty folder, "
                    f"or if it is this site's, make the empty file {self._stamp} in it"
                )
        for folder in self.paths:
            make_directory(folder)
            self.stamp(folder)

    def check_site(self, lookup: Lookup, *, needs_state: bool = True) -> None:
        """A store may be away: revoking and the stop switch must work without it."""
        if not any(self._stamp in each or _CONTENTS & each for each in map(_names_in, self.paths)):
            raise SetupError(
                f"there is no site in {self.state} or its stores: use the site's own settings "
                "file and not a copy, and mount its disks. To start a new site in empty folders, "
                "name them all to `farpoint site claim`"
            )
        try:
            self._check(self.state, lookup)
        except Refused as error:
            if needs_state or lookup(HOME) != bytes(self.state):
                raise SetupError(error.strerror) from None
        except OSError:
            pass  # Nor may a failed disk keep them from working.
        self._refuse_a_second_state(lookup)

    def admit(self, folder: Path, lookup: Lookup) -> None:
        """Before each write. Raises `OSError`, unless the folder is the site's or may become so."""
        self._check(folder, lookup)
        make_directory(folder / CATALOGUE, folder)

    def claim(self, folder: Path) -> None:
        """Take the steward's word for it."""
        if folder not in self.paths:
            raise SetupError(f"{folder} is neither `state` nor one of `stores`: check the path")
        if not folder.is_dir():
            raise SetupError(f"{folder} does not exist: mount its disk, or make the folder first")
        if (uid := folder.stat().st_uid) != os.geteuid() == 0:
            # The site could not use what root had made.
            raise SetupError(f"{folder} belongs to user {uid}: run this as the site's own user")
        self.refuse_strangers(folder)
        self.stamp(folder)
        make_directory(folder / CATALOGUE, folder)
        self._list_changes(folder, self._claims)

    def note_return(self, folder: Path) -> None:
        """Before its catalogue is brought up to date, after which nothing shows its absence."""
        self._list_changes(folder, self._returns)

    def has_claimed(self, change: bytes) -> bool:
        return self._is_listed(change, self._claims)

    def has_come_back(self, change: bytes) -> bool:
        return self._is_listed(change, self._returns)

    def _list_changes(self, folder: Path, name: Path) -> None:
        if changes := changes_in(folder):
            with (folder / name).open("wb") as file:
                file.write(b"\n".join(changes))
                file.flush()
                os.fsync(file)
            sync_directory(folder / CATALOGUE)

    def _is_listed(self, change: bytes, name: Path) -> bool:
        paths = (store / name for store in self._stores)
        return any(change in path.read_bytes() for path in paths if path.exists())

    def stamp(self, folder: Path) -> None:
        touch_durably(folder / self._stamp, folder)

    def refuse_strangers(self, folder: Path) -> None:
        if cause := self._strangers(_names_in(folder)):
            raise SetupError(f"{folder} {cause}")

    def strangers_stores(self) -> set[Path]:
        """Those that are another site's, beside a `state` that is this one's."""
        if self.state not in self.paths or self._stamp not in _names_in(self.state):
            return set()
        return {each for each in self._stores if self._strangers(_names_in(each))} - {self.state}

    def _refuse_a_second_state(self, lookup: Lookup) -> None:
        """Whatever it wrote to the stores would part them from the real one."""
        home = Path(os.fsdecode(lookup(HOME) or bytes(self.state)))
        if (
            home != self.state
            and any(lookup(DISKS + str(store)) is not None for store in self._stores)
            and {self._stamp, CATALOGUE} <= _names_in(home)
            and not (self.state.exists() and home.samefile(self.state))
        ):
            raise SetupError(
                f"these stores are in use with the state in {home}, not {self.state}: use the "
                "site's own settings. To read a backup, give its settings an empty folder as "
                "`stores`. If you have moved `state`, rename the old folder"
            )

    def _strangers(self, names: set[str]) -> str | None:
        others = sorted(name for name in names if name.startswith(_STAMP) and name != self._stamp)
        if not others:
            return None
        return (
            f"belongs to the site {others[0].removeprefix(_STAMP)}, not to {self._name}: "
            "correct `stores` or `state`, and change nothing in that folder"
        )

    def _check(self, folder: Path, lookup: Lookup) -> None:
        if folder in self._silent:
            raise Refused(folder, "does not answer: mend its disk")
        try:
            names = set(os.listdir(folder))
        except FileNotFoundError:
            raise Refused(
                folder, "does not exist: mount its disk, or if the disk is new, make the folder"
            ) from None
        if cause := self._strangers(names):
            raise Refused(folder, cause)
        if folder not in self._stores and _DATASETS & names and not _LOGS & names:
            raise Refused(
                folder,
                "holds a store, and no audit log: mount each disk in its own place, or correct "
                "`state` and `stores`",
            )
        # A write that was under way when the disk went may have left something beneath it.
        last = None if self._stamp in names else lookup(DISKS + str(folder))
        if last and last != file_system_of(folder):
            raise Refused(
                folder,
                f"is {'unmarked' if _CONTENTS & names else 'empty'}, and not on the disk that it "
                "was on: mount that disk, or if this one is new, name the folder to `farpoint "
                "site claim`",
            )
        if CATALOGUE in names or not _CONTENTS & names:
            return
        if folder in self._stores and self._is_in_doubt(folder, self._stamp in names):
            raise Refused(
                folder,
                "has no catalogue to vouch for its datasets, which differ from the other stores': "
                "take it out of `stores`, or if it is this site's own and is to be believed, name "
                "it to `farpoint site claim`",
            )

    def _is_in_doubt(self, folder: Path, is_stamped: bool) -> bool:
        own = _newest_marks(folder, "format-2")
        if any(self._stamp in _names_in(each) for each in self.paths):
            # After the upgrade, format 1 can only be a backup: of this site, or of any other.
            own = _newest_marks(folder, "format-1") | own
            if own and not is_stamped and not self._shares_a_segment(folder):
                return True
        return any(
            _outranks(own[key], theirs)
            for other in self._stores
            if other != folder
            for key, theirs in _newest_marks(other, "format-2").items()
            if key in own
        )

    def _shares_a_segment(self, folder: Path) -> bool:
        """Their names are random."""
        own = {path.name for path in folder.glob("format-*/datasets/*/*.data")}
        others = (each for each in self._stores if each != folder)
        return any(p.name in own for each in others for p in each.glob("format-*/datasets/*/*"))


def file_system_of(folder: Path) -> bytes:
    return b"%d" % os.statvfs(folder).f_fsid


def change_name(key: str, generation: int) -> bytes:
    return os.fsencode(f"{key}/{generation:020}")


def changes_in(store: Path) -> list[bytes]:
    """The last of each dataset, in each format."""
    marks = (each for layout in sorted(_DATASETS) for each in _newest_marks(store, layout).items())
    return [change_name(key, int(mark.name[:20])) for key, mark in marks]


def _names_in(folder: Path) -> set[str]:
    with contextlib.suppress(OSError):
        return set(os.listdir(folder))
    return set()


def _newest_marks(store: Path, layout: str) -> dict[str, Path]:
    """For each dataset, the file that commits its last change. Its name is its generation."""
    marks = sorted(store.glob(f"{layout}/datasets/*/{'[0-9]' * 20}.*"))
    return {mark.parent.name: mark for mark in marks}


def _outranks(mark: Path, other: Path) -> bool:
    if mark.name == other.name:
        return mark.read_bytes() != other.read_bytes()
    return mark.name[:20] > other.name[:20]
