"""Every allowed operation, on valid calls and on mutated ones."""

import collections
import gc
import weakref

import pytest
import torch

from farpoint.site.kernels import kernels
from farpoint.site.kernels.argument_checks.arguments import RULES
from farpoint.site.kernels.internals import zeroed_allocations
from farpoint.wire import allow_list
from farpoint.wire.operations import allowed_names, lookup
from farpoint.wire.tensors import layout_of
from tests.operations.calls import raw_bytes, save_calls, snapshot, tensors_in
from tests.operations.campaign import mutate

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def calls_path(harvested, tmp_path_factory):
    path = tmp_path_factory.mktemp("operations") / "calls.msgpack"
    save_calls(harvested[0], path)
    return path


def test_every_allowed_operation_has_a_valid_call(harvested):
    assert set(allowed_names()) - set(harvested[0]) == set()


@pytest.mark.skipif(torch.__version__ < "2.13", reason="older versions lack some names")
def test_every_name_on_the_list_exists():
    removed = {"cholesky"} if torch.__version__ >= "2.14" else set()
    assert allow_list.ALLOWED - {lookup(name).packet for name in allowed_names()} == removed


def test_the_list_covers_pytorchs_operators_modules_and_optimizers(harvested):
    _, harvest = harvested
    tried = collections.Counter(source.split()[0] for source in harvest.sources)
    # Not dense: a zero tensor has no storage, and a nested tensor no single shape.
    refused = {
        source
        for source, names in harvest.refused.items()
        if any("zerotensor" not in name and "nested" not in name for name in names)
    }
    assert tried["operator"] > 600 and tried["module"] > 100 and tried["optimizer"] > 10
    new_in_2_14 = {"operator linalg.matrix_sqrth", "operator linalg.polar"}
    assert refused <= {"operator as_strided_copy", "operator as_strided_scatter", *new_in_2_14}


def _as_in_training(call):
    """As autograd runs a kernel: grad mode on, and operands that want gradients."""
    call = call.map_tensors(snapshot)
    takes_out = any(parameter.is_out for parameter in lookup(call.name).parameters)
    for tensor in tensors_in(call.arguments):
        tensor.requires_grad_(not takes_out and (tensor.is_floating_point() or tensor.is_complex()))
    torch.manual_seed(0)
    # PyTorch itself leaves junk in some results, and `lstsq` even reads some.
    with torch._C._AutoDispatchBelowAutograd(), zeroed_allocations:
        return call.run_in_pytorch(), tensors_in(call.arguments)


def _bits(tensors):
    return [raw_bytes(t.detach().resolve_conj().resolve_neg().contiguous()) for t in tensors]


def _differences(call):
    returned, operands = _as_in_training(call)
    written = any(p.written for p in lookup(call.name).parameters)
    fresh = [None if written and any(t is x for x in operands) else t for t in returned]
    layouts = tuple(None if tensor is None else layout_of(tensor) for tensor in fresh)
    kernel, _, _ = call.prepare()
    if kernel.operation.shapes_depend_on_values(kernel.signature.arguments, kernel.operands):
        layouts = None
    expected = [tensor for tensor in fresh if tensor is not None]
    # The last round runs the specialised call.
    for _ in range(3):
        kernel, tensors, scalars = call.map_tensors(snapshot).prepare(layouts)
        addresses = [tensor.data_ptr() for tensor in tensors]
        torch.manual_seed(0)
        with torch.inference_mode():
            results = [tensor for tensor in kernel.run(tensors, scalars) if tensor is not None]
        if [layout_of(tensor) for tensor in results] != [layout_of(tensor) for tensor in expected]:
            yield "layouts"
        if any(t.untyped_storage().nbytes() != layout_of(t).span_bytes for t in results):
            yield "storage"
        if _bits(results) != _bits(expected):
            yield "results"
        if _bits(tensors) != _bits(operands):
            yield "operands"
        # A block's binding keeps its inputs' addresses from one replay to the next.
        if [tensor.data_ptr() for tensor in tensors] != addresses:
            yield "addresses"


def test_kernels_give_the_bits_of_pytorch_in_training(harvested, monkeypatch):
    monkeypatch.setattr(kernels, "CALLS_BEFORE_SPECIALISING", 2)
    calls = [call for found in harvested[0].values() for call in found]
    wrong = [f"{faults} {call}" for call in calls if (faults := set(_differences(call)))]
    assert not wrong, "\n".join(wrong)


@pytest.mark.parametrize(("with_rules", "mutations"), [(False, 20), (True, 120)])
def test_no_call_crashes_or_touches_other_memory(harvested, calls_path, with_rules, mutations):
    names = sorted(name for name in harvested[0] if (lookup(name).packet in RULES) == with_rules)
    findings, counts = mutate(calls_path, names, f"--mutations={mutations}", workers=2)
    assert [finding for finding in findings if finding["fault"] != "slow"] == []
    assert len(counts) == len(names)


@pytest.mark.parametrize(("is_exempt", "mutations"), [(True, 60), (False, 20)])
def test_no_call_breaks_with_types_sizes_options_and_values_changed_together(
    harvested, calls_path, is_exempt, mutations
):
    """A kernel that is exempt from zeroing, and leaves part of a result unwritten, shows junk."""
    names = sorted(name for name in harvested[0] if lookup(name).fills_results == is_exempt)
    findings, counts = mutate(
        calls_path, names, f"--mutations={mutations}", "--together", workers=2
    )
    assert [finding for finding in findings if finding["fault"] != "slow"] == []
    assert len(counts) == len(names)


def test_changing_all_together_finds_what_single_changes_miss(calls_path):
    names = ["avg_pool2d.default"]
    findings, _ = mutate(calls_path, names, "--mutations=3000", "--together", "--unchecked")
    assert any("divisor_override:-1" in item["note"] for item in findings)


def test_the_campaign_finds_faults_when_the_checks_are_off(calls_path):
    names = ["max_pool2d_with_indices_backward.default", "native_layer_norm_backward.default"]
    findings, _ = mutate(calls_path, names, "--mutations=300", "--unchecked")
    assert {item["operation"] for item in findings if "crashed" in item["fault"]} == set(names)


def test_no_call_keeps_its_operands_until_the_next_collection(harvested):
    kept = []
    gc.disable()
    try:
        for call, *_ in harvested[0].values():
            kernel, tensors, scalars = call.map_tensors(snapshot).prepare()
            with torch.inference_mode():
                kernel.run(tensors, scalars)
            watched = list(map(weakref.ref, tensors))
            del tensors
            kept += [call.name] if any(each() is not None for each in watched) else []
    finally:
        gc.enable()
    assert kept == []
