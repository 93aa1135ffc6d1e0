"""The recordings and variants of one plan. Each table is bounded, and forgets its oldest."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Any

from farpoint.client.plans.arguments import NUMBERS, Arguments
from farpoint.client.plans.call import Call
from farpoint.client.plans.exact import frozen
from farpoint.client.plans.recorder import Recording
from farpoint.client.plans.scalars import Rule, Sample, have_same_sources, infer_rule
from farpoint.client.plans.scopes import Scope, remember
from farpoint.client.plans.variant import MISS, Variant

VARIANTS_MAX = 128
_VARIANTS_TRIED_MAX = 16
"""For calls with one key, which differ only in their numbers and CPU tensors."""
_FAMILIES_MAX = 256
_SAMPLES_MAX = 8


class Repertoire:
    def __init__(self) -> None:
        self._variants: dict[Hashable, list[Variant]] = {}
        self._by_age: OrderedDict[Variant, Hashable] = OrderedDict()
        """A variant is here before it is in `_variants` and after, wherever Ctrl-C falls."""
        self._families: dict[Hashable, list[Sample]] = {}
        """Recordings that differ only in their scalars."""
        self._numbers: dict[Hashable, tuple[list[Hashable], set[int]]] = {}

    def __len__(self) -> int:
        return len(self._by_age)

    def replay(self, call: Call, scope: Scope) -> Any:
        for variant in self._variants.get(_key_of(call), ()):
            if not variant.is_lost() and (result := variant.replay(call, scope)) is not MISS:
                self._by_age.move_to_end(variant)
                return result
        return MISS

    def varying_numbers(self, arguments: Arguments) -> set[int]:
        """The positions of those that have differed between recordings with such arguments."""
        given = arguments.values[: len(arguments.values) - len(arguments.moving)]
        numbers = [frozen(value) if type(value) in NUMBERS else None for value in given]
        key = tuple(map(type, given))
        first, varying = self._numbers.get(key, (numbers, set()))
        varying.update(index for index, number in enumerate(numbers) if number != first[index])
        remember(self._numbers, key, (first, varying), _FAMILIES_MAX)
        return varying

    def learn(self, call: Call, recording: Recording) -> bool:
        """Whether this recording confirms an earlier one, so that such calls can be replayed."""
        # Without the gradients, which a first call seldom has and most functions discard.
        kin = call.world.fingerprint, call.ambient, tuple(call.arguments.key), recording.outline()
        samples = remember(self._families, kin, self._families.get(kin, []), _FAMILIES_MAX)
        latest = Sample(recording.trace.scalars, recording.sources)
        samples.append(latest)
        del samples[:-_SAMPLES_MAX]
        first_index = len(recording.trace.offsets)
        if len(samples) > 1 and (rule := infer_rule(samples, first_index)):
            self._add(call, recording, rule, samples)
            return True
        alike = [sample for sample in samples if have_same_sources(sample, latest)]
        if len(alike) > 1 and (rule := infer_rule(alike, first_index)):
            self._add(call, recording, rule, object())
            return True
        return False

    def _add(self, call: Call, recording: Recording, rule: Rule, family: object) -> None:
        """The new variant replaces its family's earlier one, which saw fewer numbers vary."""
        variant, key = Variant(recording, rule, family), _key_of(call)
        rivals = self._variants.get(key, [])
        outdated = [old for old in rivals if old.family is family] or rivals[_VARIANTS_TRIED_MAX:]
        for old in {*outdated, *filter(Variant.is_lost, self._by_age)}:
            self._drop(old)
        self._by_age[variant] = key
        self._variants.setdefault(key, []).insert(0, variant)
        if len(self._by_age) > VARIANTS_MAX:
            self._drop(next(iter(self._by_age)))

    def _drop(self, variant: Variant) -> None:
        key = self._by_age[variant]
        if others := [each for each in self._variants.get(key, ()) if each is not variant]:
            self._variants[key] = others
        else:
            self._variants.pop(key, None)
        del self._by_age[variant]


def _key_of(call: Call) -> Hashable:
    return call.world.fingerprint, call.gradients.fingerprint, call.ambient, *call.arguments.key
