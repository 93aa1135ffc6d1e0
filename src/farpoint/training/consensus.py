"""The one model that the sites' copies stand for together. Training is untouched."""

from collections.abc import Collection, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from farpoint.training.averaging import average
from farpoint.training.digests import equal_to_first
from farpoint.training.federation import Federation, statistics_of
from farpoint.training.kept_local import named_tensors, not_kept
from farpoint.training.replication import copy_on, leaving, loose_tensors, renaming

_CPU = torch.device("cpu")


def for_evaluation(
    federation: Federation, kept: Collection[str], *, local_statistics: bool
) -> list[nn.Module]:
    """A copy at each site of what `fetched` gives for it, or with each one's own buffers."""
    models = _with_means(federation, kept, local_statistics=local_statistics)
    if local_statistics:
        return models
    return _as_the_first(models, [each.site.device for each in federation.members], kept)


def fetched(federation: Federation, kept: Collection[str], number: int) -> Any:
    """On the CPU, with the `kept` tensors of the site of that number."""
    models = _with_means(federation, kept, local_statistics=False)
    devices = [federation.members[each].site.device for each in sorted({0, number})]
    model = _as_the_first([models[each] for each in sorted({0, number})], devices, kept)[-1]
    copies = {id(x): x.to(_CPU) for x in leaving(loose_tensors(model), devices[-1])}
    return renaming(_CPU, copy_on(model, _CPU, copies), devices[-1])


@torch.no_grad()
def _with_means(
    federation: Federation, kept: Collection[str], *, local_statistics: bool
) -> list[nn.Module]:
    """A copy of each site's model, with the mean of what is trained or is a running statistic."""
    members, models, averaged = federation.members, [], []
    parted = [[] for _ in members] if local_statistics else _parted_statistics(federation)
    commons = federation.round_means.common_values()
    for member, common, statistics in zip(members, commons, parted, strict=True):
        own = member.learner.model
        models.append(model := copy_on(own, member.site.device))
        pairs = zip(named_tensors(own), named_tensors(model), strict=True)
        copies = {id(tensor): copy for (_, tensor), (_, copy) in pairs}
        for parameter, values in zip(member.averaged, common, strict=True):
            if values is not parameter:
                copies[id(parameter)].copy_(values)
        averaged.append([copies[id(x)] for x in not_kept(own, [*member.kept, *statistics], kept)])
    for tensors, means in zip(averaged, average(averaged, federation.weights), strict=True):
        for tensor, mean in zip(tensors, means, strict=True):
            tensor.copy_(mean)
    return [model.eval() for model in models]


def _parted_statistics(federation: Federation) -> list[list[Tensor]]:
    """Each site's, but for those of frozen layers that all have alike, which a mean would round."""
    models = [member.learner.model for member in federation.members]
    columns = list(zip(*map(statistics_of, models), strict=True))
    parted = [[each for each, _ in column] for column in columns if any(x for _, x in column)]
    frozen = [[each for each, _ in column] for column in columns if not any(x for _, x in column)]
    if frozen and not all(equal_to_first([list(zip(*frozen, strict=True))])[0]):
        answers = equal_to_first([[[each] for each in column] for column in frozen])
        parted += [column for column, own in zip(frozen, answers, strict=True) if not all(own)]
    return [[column[number] for column in parted] for number in range(len(models))]


@torch.no_grad()
def _as_the_first(
    models: Sequence[nn.Module], devices: Sequence[torch.device], kept: Collection[str]
) -> list[nn.Module]:
    """The first model at every device, but for what is kept. Only values that differ travel."""
    if len(models) == 1:
        return list(models)
    first, tensors = models[0], [dict(named_tensors(model)) for model in models]
    allowed = set(map(id, leaving(first.buffers(), devices[0])))
    staying = {id(each): each for each in first.buffers() if id(each) not in allowed}
    groups: dict[object, list[str]] = {}
    for name, tensor in tensors[0].items():
        if name not in kept and id(tensor) not in staying:
            kind = isinstance(tensor, nn.Parameter), tensor.requires_grad
            groups.setdefault(kind, []).append(name)
    answers = equal_to_first(
        [[[own[x] for x in names if x in own] for own in tensors] for names in groups.values()]
    )
    loose, results = leaving(loose_tensors(first), devices[0]), [first]
    for number, (model, own, device) in enumerate(zip(models, tensors, devices, strict=True)):
        if model is first:
            continue
        pairs = zip(groups.values(), answers, strict=True)
        alike = [*kept, *(name for names, is_equal in pairs if is_equal[number] for name in names)]
        copies: dict[int, Any] = staying | {id(x): x.to(device) for x in loose}
        copies |= {id(tensors[0][name]): own[name] for name in alike}
        copies |= _kept_layers(first, model, kept)
        results.append(renaming(device, copy_on(first, device, copies), devices[0]))
    return results


def _kept_layers(first: nn.Module, model: nn.Module, kept: Collection[str]) -> dict[int, Any]:
    """A layer whose tensors are all kept has its site's own attributes too."""
    local = {id(each) for name, each in named_tensors(first) if name in kept}
    layers = dict(model.named_modules())
    return {
        id(layer): layers[name]
        for name, layer in first.named_modules()
        if (own := named_tensors(layer)) and all(id(each) in local for _, each in own)
    }
