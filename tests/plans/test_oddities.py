"""Code that the guards were not written for. Each case changes something after many replays."""

import argparse
import collections
import configparser
import contextlib
import copy
import dataclasses
import enum
import operator
import random
import sys
import types
from typing import NamedTuple

import numpy as np
import pytest
import torch
from torch import nn
from torch.autograd import forward_ad
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.utils import parametrize, prune

import farpoint as fp
from tests.plans.twins import compare, dataset, draw_rows, network, trainer

SCALE = 1.0
LIBRARY = """
import numpy, torch

class Scaler(torch.nn.Module):
    def __init__(self, options):
        super().__init__()
        self.options = options

    def forward(self, x):
        return x * self.options.inner.gain

class Flip:
    source = numpy.random.RandomState()

    def __call__(self, x):
        return -x if self.source.rand() < 0.1 else x

def scaled(x, options):
    return x * options.gain

def by_rate(x, optimizer):
    return x * optimizer.param_groups[0]["lr"]
"""


@pytest.fixture
def library(monkeypatch):
    """A module that counts as installed."""
    module = types.ModuleType("installed_library")
    module.__file__ = np.__file__
    monkeypatch.setitem(sys.modules, module.__name__, module)
    exec(LIBRARY, vars(module))
    return module


class Weighted:
    def __init__(self, x):
        self.value = x * SCALE

    def again(self, x):
        return type(self)(x)


class Batch(NamedTuple):
    x: torch.Tensor

    def scaled(self):
        return self.x * SCALE


class Mode(enum.Enum):
    ONLY = 1

    def apply(self, x):
        return x * SCALE


@dataclasses.dataclass(eq=False)
class Options:
    gain: float = 1.0


class Parsed(float):
    """As parsers that keep comments give their numbers."""


def rescale(case):
    globals()["SCALE"] = 2.0


def imported():
    from .test_oddities import SCALE

    return SCALE


def amplify(case):
    case.options.gain = 2.0


def swap_attributes(case):
    del case.space.unused
    case.space.shift = 2.0


def by_position(case):
    match case.options:
        case Options(value):
            return case.x * value


CHANGES = {
    "constructor": (lambda c: Weighted(c.x).value, rescale),
    "constructor of a type": (lambda c: c.weighted.again(c.x).value, rescale),
    "method of an enum": (lambda c: c.mode.apply(c.x), rescale),
    "options of a library's module": (lambda c: c.scaler(c.x), amplify),
    "options given to a library": (lambda c: c.library.scaled(c.x, c.options), amplify),
    "rate read by a library": (
        lambda c: c.library.by_rate(c.x, c.optimizer),
        lambda c: c.optimizer.param_groups[0].update(lr=2.0),
    ),
    "subclass of float": (lambda c: c.x * float(c.rate), lambda c: setattr(c, "rate", Parsed(2))),
    "relative import": (lambda c: c.x * imported(), rescale),
    "attribute of a plan": (lambda c: c.x * c.step.boost, lambda c: setattr(c.step, "boost", 2)),
    "astuple": (lambda c: c.x * dataclasses.astuple(c.options)[0], amplify),
    "match": (by_position, amplify),
    "attrgetter": (lambda c: c.x * c.getter(c.options), amplify),
    "dictionary view": (lambda c: c.x * sum(c.values), lambda c: c.table.update(a=2.0)),
    "configparser": (
        lambda c: c.x * c.parser["a"].getfloat("b"),
        lambda c: c.parser.set("a", "b", "2"),
    ),
    "one attribute for another": (
        lambda c: c.x + (c.space.shift if hasattr(c.space, "shift") else 0),
        swap_attributes,
    ),
    "new attribute of a pointer": (
        lambda c: c.x * getattr(c.x, "boost", 1),
        lambda c: setattr(c.x, "boost", 2),
    ),
    "private attribute of a pointer": (
        lambda c: c.x * c.tagged._boost,
        lambda c: setattr(c.tagged, "_boost", 2),
    ),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_is_noticed(device, library, monkeypatch, name):
    function, change = CHANGES[name]

    def program(plan):
        monkeypatch.setitem(globals(), "SCALE", 1.0)
        options, table, x = Options(), {"a": 1.0}, torch.randn(3).to(device)
        case = types.SimpleNamespace(x=x, tagged=x + 1, options=options, mode=Mode.ONLY)
        case.library, case.scaler = library, library.Scaler(argparse.Namespace(inner=options))
        case.table, case.values, case.getter = table, table.values(), operator.attrgetter("gain")
        case.space, case.parser = types.SimpleNamespace(unused=0), configparser.ConfigParser()
        case.parser.read_dict({"a": {"b": "1"}})
        case.optimizer, case.tagged._boost = torch.optim.SGD([x], lr=1.0), 1
        case.weighted, case.rate = Weighted(x), Parsed(1)
        step = case.step = plan(lambda: function(case))
        step.boost = 1
        results = [step() for _ in range(6)]
        change(case)
        results += [step() for _ in range(6)]
        assert not torch.equal(results[0].cpu(), results[-1].cpu()), "the change went unnoticed"
        return results

    assert compare(program).replays >= 6


def test_a_method_of_a_named_tuple_argument(device, monkeypatch):
    def program(plan):
        step, results = plan(lambda batch: batch.scaled()), []
        for number in range(10):
            monkeypatch.setitem(globals(), "SCALE", 1.0 + number // 5)
            results.append(step(Batch(torch.randn(3).to(device))))
        return results

    assert compare(program).replays == 6


def test_a_generator_on_a_librarys_class(device, library):
    def program(plan):
        library.Flip.source.seed(0)
        x, step = torch.ones(2, device=device), plan(library.Flip())
        return [step(x) for _ in range(40)]

    assert "random numbers locally" in compare(program, is_replayed=False).reason


def forked_draw():
    with torch.random.fork_rng(devices=[]):
        return torch.rand(()).item()


@pytest.mark.parametrize(
    "draw",
    [
        lambda: np.random.default_rng().random(),
        lambda: np.random.RandomState().rand(),
        lambda: random.Random().random(),
        lambda: random.SystemRandom().random(),
        forked_draw,
    ],
)
def test_a_draw_that_leaves_no_trace_is_never_replayed(device, draw):
    x = torch.ones(2, device=device)
    step = fp.plan(lambda: x * (draw() < 2))
    with pytest.warns(UserWarning, match="random numbers"):
        assert [step().sum().item() for _ in range(6)] == [2] * 6
    assert step.replays == 0


def test_a_derived_cpu_tensor_written_through_numpy(device):
    def sorted_rows(rows):
        rows = rows.clone()
        rows.numpy().sort()
        return scans[rows]

    def program(plan):
        step, rows = plan(sorted_rows), draw_rows()
        return [step(rows) for _ in range(6)]

    scans, _ = dataset(device)
    compare(program, is_replayed=False)


@pytest.mark.parametrize(
    ("function", "firsts", "derived"),
    [
        (lambda w, a: w**a, [2.0, 3.0, 4.0, 5.0], lambda a: a - 1),
        (lambda w, a: w.lerp(w * w, a), [0.25, 0.125, 0.375, 0.0625], lambda a: 1 - a),
        (lambda w, a: w.addcdiv(w, w + 1, value=a), [2.0, 3.0, 4.0, 5.0], lambda a: -a),
    ],
)
def test_a_number_that_backward_derives_is_not_taken_for_another(device, function, firsts, derived):
    def program(plan):
        weight = (torch.rand(3) + 1).to(device).requires_grad_()
        step = plan(lambda a, b: torch.autograd.grad(function(weight, a).sum(), weight)[0] * b)
        return [step(a, derived(a)) for a in firsts], step(firsts[0], 7.0)

    compare(program, is_replayed=False)


@dataclasses.dataclass
class ModelOutput(collections.OrderedDict):
    """As the `transformers` package defines it."""

    logits: torch.Tensor

    def __post_init__(self):
        self["logits"] = self.logits


def test_results_of_unusual_kinds(device):
    def tagged(x):
        result = x + 1
        result.tag = "scan"
        return result

    def program(plan):
        x, record, tag = (
            torch.ones(2, device=device),
            plan(lambda x: ModelOutput(x + 1)),
            plan(tagged),
        )
        return [(record(x).logits, record(x)["logits"], tag(x).tag) for _ in range(5)]

    compare(program, is_replayed=False)


def test_gradients_are_not_refilled_because_others_were_let_go(device):
    def program(plan):
        trained, idle, (scans, _) = network(device), network(device), dataset(device)
        idle(scans).sum().backward()

        @plan
        def step(rows):
            trained.zero_grad()
            with torch.no_grad():
                target = idle(scans[rows])
            (trained(scans[rows]) * target).sum().backward()

        held = idle[0].weight.grad
        for _ in range(5):
            step(draw_rows())
        held = trained[0].weight.grad
        step(draw_rows())
        return held

    assert compare(program).replays >= 3


CONTEXTS = {
    "saved tensors": lambda: torch.autograd.graph.saved_tensors_hooks(
        lambda t: t.bfloat16(), lambda t: t.float()
    ),
    "forward gradients": forward_ad.dual_level,
    "cached parametrizations": parametrize.cached,
    "attention": lambda: sdpa_kernel(SDPBackend.MATH),
}


@pytest.mark.parametrize("name", CONTEXTS)
def test_a_context_entered_after_the_recording(device, name):
    def program(plan):
        weight = torch.randn(2, 2, 5, 8).to(device).requires_grad_()

        @plan
        def step():
            mixed = nn.functional.scaled_dot_product_attention(weight, weight, weight)
            return torch.autograd.grad(mixed.tanh().sum(), weight)

        results = [step() for _ in range(4)]
        with CONTEXTS[name]():
            return results, step()

    assert compare(program).replays == 2


@pytest.mark.parametrize(
    "function",
    [
        lambda x, n: x * torch.rand((), generator=torch.Generator().manual_seed(n)),
        lambda x, n: x * random.Random(n).random(),
        lambda x, n: x * np.random.default_rng(n).random(),
        lambda x, n: x * torch.tensor(n),
        lambda x, n: x[:2] * torch.tensor([n, 0.5]).to(x.device),
        lambda x, n: x * torch.tensor(n, device=x.device),
        lambda x, n: x * np.cos(n),
        lambda x, n: x * (np.float32(2) * n),
        lambda x, n: x * np.interp(n, [0, 10], [1, 2]),
        lambda x, n: x * np.clip(n, 2, 7),
        lambda x, n: x.roll(n),
        lambda x, n: x.narrow(0, n % 3, 1),
        lambda x, n: x[[n % 3, 0]],
        lambda x, n: x * [1, 2, 3][n % 3],
        lambda x, n: x * {0: 1, 1: 2}[n % 2],
        lambda x, n: x * copy.deepcopy(n),
        lambda x, n: x * min(1.0, n / 7),
        lambda x, n: x * pow(2, n, 5),
        lambda x, n: x * ~n,
        lambda x, n: x * (n * 2**62 // 2**60),
        lambda x, n: x + torch.arange(n, n + 3, device=x.device),
        lambda x, n: x.int() // (n + 1) % (n + 2),
        lambda x, n: x * (n is not None and n.__class__ is int),
        lambda x, n: x * n.__float__(),
        lambda x, n: n**x + n / x - (n - x) * (n > x),
        lambda x, n: torch.zeros(torch.Size([n % 2 + 1]), device=x.device),
        lambda x, n: nn.functional.pad(x, (n % 2, 0), value=n),
        lambda x, n: nn.functional.interpolate(x[None, None], size=n % 2 + 2),
    ],
)
def test_uses_of_a_changing_integer(device, function):
    def program(plan):
        x, step = torch.rand(3).to(device), plan(function)
        return [step(x, n) for n in range(12)]

    with contextlib.suppress(fp.PlanError):
        compare(program, is_replayed=False)


@pytest.mark.parametrize("dtype", [torch.float32, torch.int64, torch.uint8, torch.bfloat16])
@pytest.mark.parametrize(
    "function",
    [operator.mul, operator.pow, torch.full_like, torch.clamp_min, lambda x, n: x.add(x, alpha=n)],
)
def test_numbers_at_the_edges(device, dtype, function):
    floats = [0.5, 1.5, 2.5, 3.5, -0.0, 0.0, 1.0, float("nan"), float("inf"), 1e300, 1e-320]
    integers = [2, 3, 4, 5, 0, 1, -1, True, 300, 2**53 + 1, 2**63 - 1, 2**63, 2**64, -(2**63)]

    def program(plan):
        x, step, results = torch.arange(3).to(device, dtype), plan(function), []
        for number in floats + integers:
            try:
                results.append(step(x, number).cpu())
            except (RuntimeError, OverflowError, fp.OperationFailed):
                results.append("refused")
        return results

    compare(program, is_replayed=False)


def test_cpu_masks_and_indices_of_every_kind(device):
    def program(plan):
        (scans, _), step, results = dataset(device), plan(lambda x, rows: x[rows]), []
        masks = [torch.arange(64).roll(n) < 3 + n // 5 for n in range(8)]
        singles = [torch.tensor(n) for n in (1, 1, 1, 2, 3, -1)]
        pairs = [torch.tensor([n, 0]) for n in (1, 2, 3, -1, 64, 4)]
        for rows in masks + singles + pairs:
            try:
                results.append(step(scans, rows).cpu())
            except (IndexError, fp.FarpointError) as error:
                results.append(type(error).__name__)
        return results

    assert compare(program, is_replayed=False).replays > 0


def test_the_rate_set_inside_from_an_argument(device):
    def program(plan):
        model = network(device)
        optimizer = torch.optim.AdamW(model.parameters())
        train = trainer(model, optimizer, *dataset(device))

        @plan
        def step(rows, rate):
            for group in optimizer.param_groups:
                group["lr"] = rate
            train(rows)

        for rate in [0.1] * 6 + [0.2, 0.3, 0.1, 0.1, 0.1, 0.4] + [0.4] * 20:
            step(draw_rows(), rate)
        return list(model.parameters()), optimizer.param_groups[0]["lr"]

    compare(program, is_replayed=False)


def meddlers(model, optimizer, device):
    first, spare = model[0], nn.Parameter(torch.ones(3).to(device))
    weights, state = copy.deepcopy(model.state_dict()), copy.deepcopy(optimizer.state_dict())
    return [
        lambda: model.load_state_dict(weights, strict=False),
        lambda: optimizer.load_state_dict(copy.deepcopy(state)),
        lambda: optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict())),
        lambda: len(optimizer.param_groups) > 1 or optimizer.add_param_group({"params": [spare]}),
        lambda: first.requires_grad_(not first.bias.requires_grad),
        lambda: first.bias.data.mul_(0.5),
        lambda: setattr(first.bias, "data", first.bias.data * 0.5),
        lambda: optimizer.state.clear(),
        lambda: optimizer.state.pop(first.bias, None),
        lambda: optimizer.zero_grad(),
        lambda: optimizer.zero_grad(set_to_none=False),
        lambda: setattr(first.bias, "grad", torch.ones_like(first.bias)),
        lambda: optimizer.param_groups[0].update(lr=random.choice([0, 0.01, np.float64(0.02)])),
        lambda: optimizer.param_groups[0].update(lr=np.float32(0.03)),
        lambda: optimizer.param_groups[0].update(lr=torch.tensor(random.random() / 10)),
        lambda: optimizer.param_groups[0].update(weight_decay=random.choice([0, 0.1, 0.2])),
        lambda: optimizer.param_groups[0].update(maximize=random.random() < 0.5),
        lambda: optimizer.step(),
        lambda: model.train(not model.training),
        lambda: model[1].reset_running_stats(),
        lambda: setattr(model[1], "momentum", random.choice([0.1, 0.3, None])),
        lambda: model.to(device),
        lambda: model.double().float(),
        lambda: hasattr(first, "parametrizations") or nn.utils.parametrizations.weight_norm(first),
    ]


@pytest.mark.parametrize("seed", range(12))
def test_a_loop_that_meddles_between_calls(device, seed):
    def program(plan):
        random.seed(seed)
        model, (scans, labels) = network(device, nn.BatchNorm1d(8), nn.Dropout()), dataset(device)
        kind = [torch.optim.AdamW, torch.optim.NAdam, torch.optim.SGD][seed % 3]
        optimizer = kind(model.parameters(), **({"momentum": 0.9} if seed % 3 == 2 else {}))
        smooth = copy.deepcopy(model[-1])

        @plan
        def step(rows, is_update):
            loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
            loss.backward()
            if is_update:
                nn.utils.clip_grad_norm_(model.parameters(), 0.5)
                optimizer.step()
                optimizer.zero_grad(set_to_none=seed % 4 < 2)
                smooth.weight.data.lerp_(model[-1].weight.data, 0.1)
            return loss

        changes, seen = meddlers(model, optimizer, device), []
        for change in random.sample(changes, 10):
            seen += [step(draw_rows(), seed % 2 or bool(n % 2)) for n in range(9)]
            seen.append(model[0].bias.grad)
            change()
        state = [value.cpu() for each in optimizer.state.values() for value in each.values()]
        return seen, model.state_dict(), state, smooth.weight

    assert compare(program, is_replayed=False).replays > 0


@pytest.mark.parametrize("name", ["cumulative batch norm", "scaler", "averaged", "late", "pruned"])
def test_common_recipes(device, name):
    def program(plan):
        momentum = None if name == "cumulative batch norm" else 0.1
        model = network(device, nn.BatchNorm1d(8, momentum=momentum))
        optimizer, (scans, labels) = torch.optim.Adam(model.parameters()), dataset(device)
        scaler = torch.amp.GradScaler(device.type, growth_interval=5, enabled=name == "scaler")
        averaged = torch.optim.swa_utils.AveragedModel(model)
        if name == "pruned":
            prune.l1_unstructured(model[0], "weight", 0.5)

        @plan
        def step(rows, number):
            optimizer.zero_grad()
            loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
            scaler.scale(loss * 2 if number > 1000 else loss).backward()
            scaler.step(optimizer)
            scaler.update()
            if name == "averaged":
                averaged.update_parameters(model)

        for number in range(990, 1010) if name == "late" else range(12):
            step(draw_rows(), number)
        return model.state_dict(), averaged.state_dict()

    compare(program, is_replayed=name == "late")


class LazyTable(dict):
    def values(self):
        raise ValueError("it would load every entry")

    def __setitem__(self, key, value):
        super().__setitem__(key, value + 1)


class Unreadable(list):
    def __iter__(self):
        raise ValueError("as asked")


def test_the_guards_raise_no_error_of_the_objects_that_they_read(device):
    def program(plan):
        x, table, items = torch.ones(2, device=device), LazyTable(a=2.0), Unreadable([3.0])
        table["b"] = x
        steps = [lambda: x * table["a"], lambda: x * items[0], lambda: table.__setitem__("b", x)]
        return [[step() for _ in range(5)] for step in map(plan, steps)], table["b"]

    assert compare(program, is_replayed=False).replays == 3


def test_a_plan_that_cannot_see_torch_functions_runs_op_by_op(device):
    x, local = torch.ones(2, device=device), torch.ones(1)
    step = fp.plan(lambda: x * local[0].item())
    with torch._C.DisableTorchFunction():
        for value in (1, 1, 1, 1, 2, 3):
            local.fill_(value)
            assert step().tolist() == [value, value]
