"""Convolutions, GELU and LSTMs run as prepared primitives or products, with their kernels' bits."""

import gc

import pytest
import torch
from torch import nn

from farpoint.site.compiler import compile_block, compiling_bytes, onednn, proof, symbols, tape
from tests.compiler import blocks, random_layers
from tests.compiler.test_equal_bits import assert_faithful, threads, used_outputs  # noqa: F401
from tests.compiler.test_runner import fresh_proofs  # noqa: F401

pytestmark = pytest.mark.skipif(
    not (tape.BUILT and onednn.is_available()), reason="this PyTorch does not list oneDNN's symbols"
)

LAYERS = {
    "residual": (lambda: nn.Conv2d(24, 40, 3, 1, 1, bias=False), (12, 24, 10, 10)),
    "stem": (lambda: nn.Conv2d(1, 24, 7, 2, 3), (12, 1, 30, 30)),
    "dilated": (lambda: nn.Conv2d(8, 8, (3, 1), dilation=2), (4, 8, 15, 9)),
    "pointwise": (lambda: nn.Conv2d(24, 40, 1, bias=False), (12, 24, 10, 10)),
    "depthwise": (lambda: nn.Conv2d(24, 24, 3, groups=24), (12, 24, 10, 10)),
    "upward": (lambda: nn.ConvTranspose3d(16, 4, 3, 2, 1, 1), (3, 16, 4, 5, 6)),
    "series": (lambda: nn.Conv1d(6, 16, 5), (12, 6, 50)),
    "gelu": (nn.GELU, (7, 33, 5)),
    "lstm": (lambda: nn.LSTM(76, 40), (90, 24, 76)),
}


def prepared(name):
    """Checks a forward and a backward pass, and says for each whether it has a recipe."""
    torch.manual_seed(0)
    layer, data = LAYERS[name][0](), torch.randn(LAYERS[name][1], requires_grad=True)

    def step():
        made = layer(data)[0] if name == "lstm" else layer(data)
        return [made, *torch.autograd.grad(made.square().sum(), [data, *layer.parameters()])]

    traced, count = blocks.trace(step), torch.get_num_threads()
    runner = compile_block(traced.block, traced.layouts, count)
    assert_faithful(runner, traced.block, traced.fresh_inputs(), [], used_outputs(traced.block))
    own = (each for each in traced.block.steps if proof.has_primitive(each.kernel))
    return [bool(proof.proven(each.kernel, each.offsets, count)) for each in own]


@pytest.mark.parametrize("name", LAYERS)
def test_usual_layers_need_no_kernel(name, threads):  # noqa: F811
    assert prepared(name) == [True, True]


def test_random_layers_on_odd_values(threads):  # noqa: F811
    assert [seed for seed in range(60) if not random_layers.examine(seed, threads)[1]] == []


def test_kernels_run_where_the_library_is_stripped(monkeypatch, fresh_proofs):  # noqa: F811
    assert symbols.addresses(["dnnl_version", "dnnl_no_such_function"]) == {}
    monkeypatch.setattr(onednn, "is_available", lambda: False)
    assert prepared("residual") == [False, False]


def test_a_primitive_that_leaves_a_result_unwritten_is_not_used(monkeypatch, fresh_proofs):  # noqa: F811
    run = onednn.Sequencer.run

    def all_but_the_last(self, *arguments):
        run(self, *arguments)
        self.instructions.pop()

    monkeypatch.setattr(onednn.Sequencer, "run", all_but_the_last)
    assert prepared("residual") == [False, False]


def test_a_runner_keeps_its_primitives_after_the_cache_has_dropped_them(fresh_proofs):  # noqa: F811
    layer, data = LAYERS["residual"][0]().requires_grad_(False), torch.randn(2, 24, 9, 9)
    traced = blocks.trace(lambda: [layer(data)])
    runner = compile_block(traced.block, traced.layouts, torch.get_num_threads())
    proof._proven_primitive.cache_clear()
    gc.collect()
    prepared("upward")
    assert_faithful(runner, traced.block, traced.fresh_inputs(), [], [None])


@pytest.mark.parametrize("function", [nn.GELU(), torch.clone, nn.Conv2d(8, 8, 3)])
def test_the_memory_for_a_large_layers_trial_is_reserved(function):
    data = torch.zeros(8, 8, 300, 300)
    assert compiling_bytes(blocks.trace(lambda: [function(data)]).block) >= 3 * data.nbytes


def test_kernels_run_while_too_many_primitives_are_held(monkeypatch, fresh_proofs):  # noqa: F811
    gc.collect()
    monkeypatch.setattr(onednn, "PRIMITIVES_MAX", len(onednn._primitives) + 12)
    assert prepared("residual") == [True, True]
    assert prepared("depthwise") == [False, False]
    proof._proven_primitive.cache_clear()
    gc.collect()
    assert prepared("series")[0]
