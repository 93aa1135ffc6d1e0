"""What `evaluate` and `model` gave, for a script that asks again while it catches up."""

import contextlib
import dataclasses
import itertools
import linecache
import os
import sys
import traceback
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import torch
import xxhash
from torch import Tensor, nn

import farpoint as fp
from farpoint.training.federation import Federation, parts_for
from farpoint.training.fingerprint import FURTHER, UNKNOWN, Fingerprint
from farpoint.training.journal import Look
from farpoint.training.kept_local import named_tensors
from farpoint.training.member import Member
from farpoint.training.owned_generators import Draws
from farpoint.training.replication import copy_on, loose_tensors, renaming
from farpoint.training.roster import log
from farpoint.training.shelves import Folder, Saves
from farpoint.training.state import Snapshot, decoded, encoded
from farpoint.training.timeline import Timeline

ROOM_BYTES_IN_A_FILE, ROOM_BYTES_AT_SITES = 256 << 20, 16 << 20
_COMPLETE = _ANY = ""
_FRAMES = 2
"""The call, and that of a helper that it may be in."""
_CPU = torch.device("cpu")


class Looks:
    def __init__(self, looks: list[Look], room_bytes: int, shelf: Folder | Saves | None) -> None:
        """It adds to the journal's own list."""
        self._all, self._has_warned = looks, False
        self.room_bytes = room_bytes - sum(len(each.result or b"") for each in looks)
        self._shelf = shelf
        self._of_metrics = {k for each in looks for k, x in each.code.items() if k and x == _ANY}
        """What metrics have changed. It is not there in a script whose looks are recalled."""
        self._waiting: tuple[Look, bytes] | None = None
        """A model for the shelf. One that no step follows need not go there."""
        self._unasked: dict[int, list[Look]] = {}
        self._asked: dict[int, list[Look]] = {}
        for each in looks:
            self._unasked.setdefault(each.step, []).append(each)

    def recall(
        self, asked: Look, draws: Draws, *, again: bool, may_skip: bool = False
    ) -> Look | None:
        """The next such look of the saved run. With `again`, the last one serves twice.

        If the script may leave looks out, one from the same place goes first.
        """
        waiting, done = self._unasked.get(asked.step, []), self._asked.setdefault(asked.step, [])
        for each in sorted(waiting, key=lambda each: may_skip and each.place != asked.place):
            if self._answers(each, asked, draws):
                waiting.remove(each)
                done.append(each)
                return each
        return next((x for x in reversed(done) if again and self._answers(x, asked, draws)), None)

    def keep(self, look: Look) -> None:
        size_bytes = len(look.result or b"")
        look.result = look.result if size_bytes <= self.room_bytes else None
        self.room_bytes -= len(look.result or b"")
        self._all.append(look)

    def keep_model(self, look: Look) -> None:
        """A step's model takes room once, however often it is asked for."""
        self.shelve()
        numbers = range(len(self._all) - 1, -1, -1)
        for at in itertools.takewhile(lambda at: self._all[at].step == look.step, numbers):
            if look.result and self._all[at].result == look.result:
                look.result, look.same_as = None, at
                return self.keep(look)
        data = look.result
        self.keep(look)
        if not look.result:
            self._waiting = look, data or b""

    def shelve(self) -> None:
        """Before training goes on."""
        if self._waiting and self._shelf:
            (look, data), self._waiting = self._waiting, None
            look.beside = self._shelf.put(data) if data else None
            if not look.beside and not self._has_warned:
                self._has_warned = True
                log.warning(
                    "there is no room for the model of step %d, so a script that is run again "
                    "cannot ask for it: call model() only if not `trainer.is_catching_up`",
                    look.step,
                )

    def result_of(self, look: Look) -> bytes | None:
        look = look if look.same_as is None else self._all[look.same_as]
        return self._shelf.take(look.beside) if look.beside and self._shelf else look.result

    def _answers(self, saved: Look, asked: Look, draws: Draws) -> bool:
        is_same = saved.call == asked.call and asked.line in ("", saved.line)
        is_same = is_same and (None in (saved.edits, asked.edits) or saved.edits == asked.edits)
        is_same = is_same and draws.could_be(saved.draws)
        codes = (
            {
                path: text
                for path, text in code.items()
                if path.removesuffix(" (its sums)") not in self._of_metrics
                if FURTHER in saved.code or not path.startswith(FURTHER)
            }
            for code in (saved.code, asked.code)
        )
        return is_same and _is_same_code(*codes)


def code_of(fingerprint: Fingerprint) -> dict[str, str]:
    """After the call. Whatever that has changed matches any value."""
    return (
        dict.fromkeys([_COMPLETE, FURTHER, *fingerprint.at_start(), *fingerprint.new_paths()], _ANY)
        | fingerprint.lasting()
    )


def _is_same_code(saved: dict[str, str], asked: dict[str, str]) -> bool:
    """Format 2 kept only some paths. Another release of Python has its own for code."""
    paths = [{x.partition(" (its code, in ")[0] for x in each} for each in (saved, asked)]
    if _COMPLETE in saved and paths[0] != paths[1] | {_COMPLETE}:
        return False
    shared = (path for path in saved.keys() & asked.keys() if saved[path] != _ANY)
    return all(saved[path] == asked[path] != UNKNOWN for path in shared)


def calling_line() -> str:
    """The text of the line that called into the Trainer, with the name of its file."""
    frame = sys._getframe()
    while frame.f_back and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    file, number = frame.f_code.co_filename, frame.f_lineno
    text = f"{os.path.basename(file)} {linecache.getline(file, number).strip() or number}"
    return xxhash.xxh3_64_hexdigest(text.encode())


def calling_place() -> int:
    """A line counts by its text and its rank among equal ones, which other edits leave alone."""
    frames = traceback.walk_stack(sys._getframe())
    calls = ((x.f_code, at) for x, at in frames if x.f_globals.get("__package__") != __package__)
    places = []
    for code, at in itertools.islice(calls, _FRAMES):
        lines = [each.strip() for each in linecache.getlines(code.co_filename)[:at]] or [str(at)]
        places.append((code.co_name, lines[-1], lines.count(lines[-1])))
    return xxhash.xxh3_64_intdigest(repr(places).encode())


def rows_text(rows: Any) -> Any:
    if isinstance(rows, Mapping):
        return {site: rows_text(own) for site, own in sorted(rows.items())}
    array = np.asarray(rows.cpu() if isinstance(rows, Tensor) else rows)
    return None if rows is None else xxhash.xxh3_64_hexdigest(repr(array.tolist()).encode())


def encoded_numbers(result: Any) -> bytes | None:
    with contextlib.suppress(TypeError):
        return msgspec.msgpack.encode(result)
    return None


def encoded_model(model: nn.Module) -> bytes | None:
    tensors = [each for _, each in named_tensors(model)]
    if not all(x.is_cpu for x in tensors):
        return None
    attributes = {
        (name, key): value
        for name, layer in model.named_modules()
        for key, value in vars(layer).items()
        if isinstance(value, Tensor) and value.is_cpu and value.layout is torch.strided
    }
    return encoded([*tensors, *([attributes] if attributes else [])])


def decoded_model(data: bytes, member: Member) -> nn.Module:
    """A copy of the member's model, as Python has it now, with those values."""
    model = member.learner.model
    given = {id(each): each for each in loose_tensors(model) if not each.is_cpu}
    values, layers = decoded(data), dict(model.named_modules())
    # Such as the weight that pruning computes. Releases up to 0.3.0 kept none.
    attributes = values.pop() if values and isinstance(values[-1], dict) else {}
    for (name, key), value in attributes.items():
        if name in layers and id(own := vars(layers[name]).get(key)) in given:
            given[id(own)] = value
    for (_, own), value in zip(named_tensors(model), values, strict=True):
        is_parameter = isinstance(own, nn.Parameter)
        given[id(own)] = nn.Parameter(value, own.requires_grad) if is_parameter else value
    return renaming(_CPU, copy_on(model, _CPU, given), member.site.device).eval()


def view_of(start: Snapshot, timeline: Timeline) -> Federation:
    """The checkpoint's models at the sites, only to be looked at. It calls no optimizer's maker."""
    learner = (member := next(iter(timeline.members.values()))).learner
    held = set(map(id, learner.held))
    is_held = [id(each) in held for each in learner.model.parameters()]
    trained = set(map(id, member.first_trained))
    is_trained = [id(each) in trained for each in learner.model.parameters()]

    def holder(model: nn.Module) -> torch.optim.Optimizer:
        # The researcher's maker may have frozen some, which decides how coded means lie.
        for each, flag in zip(model.parameters(), is_trained, strict=True):
            each.requires_grad_(flag)
        pairs = zip(model.parameters(), is_held, strict=True)
        return torch.optim.SGD([each for each, is_chosen in pairs if is_chosen])

    settings = dataclasses.replace(timeline.recipe.settings, outer_optimizer=None)
    recipe = dataclasses.replace(
        timeline.recipe, optimizer=holder, scheduler=None, settings=settings
    )
    witness, names, members = fp.Witness(0, ""), sorted(timeline.datasets), []
    datasets = [timeline.datasets[name] for name in names]
    for site in (each.site for each in datasets):
        members.append(member := Member(recipe, site, copy_on(recipe.model, site.device)))
        member.load_model(parts_for(site.name, start, names), witness)
        member.load_flags(parts_for(site.name, start, names))
    return Federation(recipe, members, datasets, start, witness, timeline.steps_per_pass)
