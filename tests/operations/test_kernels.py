"""What `prepare` refuses, and what `Kernel.run` promises the heap."""

import contextlib

import msgspec
import pytest
import torch

from farpoint.errors import OperationFailed
from farpoint.site.kernels.kernels import CALLS_BEFORE_SPECIALISING, prepare
from farpoint.wire.layout import Layout
from farpoint.wire.operations import lookup
from farpoint.wire.signature import Constant, Operand, Scalar, Signature
from farpoint.wire.tensors import layout_of
from tests.operations.calls import Call, raw_bytes
from tests.operations.convolutions import convolution

VECTOR = Layout.contiguous("float32", (4,))
SELF = {"self": Operand(0)}


def kernel_for(name, arguments, operands=(VECTOR,), results=(VECTOR,)):
    return prepare(msgspec.msgpack.encode(Signature(name, arguments, operands, results)))


@pytest.mark.parametrize(
    "name",
    [
        *("from_file.default", "_print.default", "as_strided.default", "resize_.default"),
        *("set_.source_Tensor", "_local_scalar_dense.default", "add.int", "add", "add.__class__"),
        *("nonzero.out", "as_strided_copy.default", "_unsafe_view.default", ""),
    ],
)
def test_operations_off_the_list_are_refused(name):
    with pytest.raises(OperationFailed, match="allow list"):
        lookup(name)


@pytest.mark.parametrize(
    ("name", "arguments", "message"),
    [
        ("neg.default", SELF | {"x); import os #": 1}, "no argument named"),
        ("add.Tensor", SELF, "needs the argument 'other'"),
        ("add.Tensor", SELF | {"other": Operand(0)}, "exactly once"),
        ("add.Tensor", SELF | {"other": Operand(1)}, "exactly once"),
        ("add.Tensor", SELF | {"other": Scalar(1, "int")}, "exactly once"),
        ("add.Tensor", SELF | {"other": "text"}, "must be a Tensor"),
        ("add_.Tensor", {"self": 1, "other": Operand(0)}, "must be a Tensor"),
        ("cumsum.default", SELF | {"dim": Scalar(0, "int")}, "must be a int"),
        ("arange.default", {"end": Scalar(0, "int")}, "must be a number"),
        ("bernoulli.default", SELF | {"generator": 1}, "own generator"),
        ("_to_copy.default", SELF | {"device": Constant("cuda")}, "sites support"),
        ("_to_copy.default", SELF | {"layout": Constant("sparse_coo")}, "sites support"),
        ("_to_copy.default", SELF | {"dtype": Constant("load")}, "sites support"),
        ("nonzero.default", SELF, "depend on values"),
    ],
)
def test_bad_signatures_are_refused(name, arguments, message):
    with pytest.raises(OperationFailed, match=message):
        kernel_for(name, arguments)


@pytest.mark.parametrize("encoded", [b"", b"\xc1", msgspec.msgpack.encode(["neg.default", 1])])
def test_malformed_bytes_are_refused(encoded):
    with pytest.raises(OperationFailed, match="malformed"):
        prepare(encoded)


def test_equal_bytes_give_one_kernel():
    assert kernel_for("neg.default", SELF) is kernel_for("neg.default", SELF)


def test_arguments_have_defaults_and_the_given_objects():
    kernel = kernel_for("add.Tensor", SELF | {"other": Scalar(0, "float")})
    assert kernel.arguments(["x"], ["y"]) == {"self": "x", "other": "y", "alpha": 1}


def test_a_number_for_a_tensor_promotes_as_a_number_and_keeps_its_type():
    half = Layout.contiguous("float16", ())
    kernel = kernel_for("mul.Tensor", SELF | {"other": Scalar(0, "float")}, (half,), (half,))
    two = torch.tensor(2, dtype=torch.float16)
    for _ in range(CALLS_BEFORE_SPECIALISING + 2):
        (result,) = kernel.run([two], [1.5])
        assert (result.dtype, result.item()) == (torch.float16, 3)
        with pytest.raises(OperationFailed, match="differ in type"):
            kernel.run([two], [1])


@pytest.mark.parametrize("wrong", [Layout("float32", (2, 2), (1, 2)), VECTOR])
def test_a_wrong_result_layout_fails_at_every_call(wrong):
    square = torch.ones(2, 2)
    kernel = kernel_for("neg.default", SELF, (layout_of(square),), (wrong,))
    for _ in range(CALLS_BEFORE_SPECIALISING + 2):
        with pytest.raises(OperationFailed, match="the client expected"):
            kernel.run([square], [])


def test_a_result_that_is_its_operand_is_copied_at_every_call():
    kernel = kernel_for("add_.Scalar", SELF | {"other": 0})
    values = torch.arange(4.0)
    for _ in range(CALLS_BEFORE_SPECIALISING + 2):
        (result,) = kernel.run([values], [])
        assert result.equal(values) and result.data_ptr() != values.data_ptr()


def test_new_memory_is_zero_gaps_included():
    for _ in range(20):
        torch.full((1000,), 7.0)
        (result,) = Call("empty_strided.default", {"size": [500], "stride": [2]}).run()
        assert not any(raw_bytes(result))


def test_a_product_that_writes_nothing_gives_zeros_at_every_call():
    shapes = {"self": (), "batch1": (1, 8, 64), "batch2": (1, 64, 16)}
    operands = {name: torch.ones(shape, dtype=torch.bfloat16) for name, shape in shapes.items()}
    call = Call("baddbmm.default", operands | {"beta": 0, "alpha": 0})
    for _ in range(CALLS_BEFORE_SPECIALISING + 20):
        junk = [torch.full((64,), 7.0) for _ in range(100)]
        del junk
        (result,) = call.run((Layout.contiguous("bfloat16", (1, 8, 16)),))
        assert not any(raw_bytes(result))


@pytest.mark.parametrize("divisor", [-1, 2**32 - 1])
@pytest.mark.parametrize("name", ["avg_pool2d", "avg_pool3d", "avg_pool3d_backward"])
def test_integer_pooling_never_divides_by_minus_one(name, divisor):
    axes = 2 if "2d" in name else 3
    image, ones = torch.ones([1] * (axes + 2), dtype=torch.int64), [1] * axes
    arguments = {"self": image, "kernel_size": ones, "stride": ones, "padding": [0] * axes}
    arguments |= {"ceil_mode": False, "count_include_pad": True, "divisor_override": divisor}
    arguments |= {"grad_output": image} if "backward" in name else {}
    with pytest.raises(OperationFailed, match="divisor_override"):
        Call(f"{name}.default", arguments).prepare()


@pytest.mark.parametrize("dtype", [torch.int8, torch.int32, torch.int64])
def test_an_integer_range_needs_a_whole_step(dtype):
    arguments = {"start": 0, "end": 1, "step": 0.5}
    for name, more in [("out", {"out": torch.zeros(3, dtype=dtype)}), ("step", {"dtype": dtype})]:
        with pytest.raises(OperationFailed, match="step must"):
            Call(f"range.{name}", arguments | more).prepare()


def test_powers_of_complex_numbers_are_not_summed_in_a_real_type():
    if not hasattr(torch.ops.aten, "linalg__powsum"):
        pytest.skip("this PyTorch lacks the operation")
    arguments = {"self": torch.ones(3, dtype=torch.complex64), "dtype": torch.bfloat16}
    with pytest.raises(OperationFailed, match="must be complex"):
        Call("linalg__powsum.default", arguments).prepare()


def test_an_out_of_the_wrong_shape_is_refused_and_its_neighbours_stay():
    storage = torch.zeros(8)
    with pytest.raises(OperationFailed, match="resize"):
        Call("neg.out", {"self": torch.ones(4), "out": storage[:2]}).run()
    assert not storage.any()


def test_rehearsing_draws_nothing():
    torch.manual_seed(3)
    expected = torch.empty(7).normal_()
    torch.manual_seed(3)
    Call("normal_.default", {"self": (drawn := torch.zeros(7))}).run()
    assert drawn.equal(expected)


def test_indices_may_not_lie_in_what_is_written():
    values = torch.zeros(4, dtype=torch.int64)
    arguments = {"self": values, "dim": 0, "index": values[::2], "source": torch.tensor([99, 99])}
    with pytest.raises(OperationFailed, match="shares memory"):
        Call("index_add_.default", arguments).run()


def test_a_value_check_quotes_no_value():
    image = torch.ones(1, 2, 2)
    arguments = {"grad_output": torch.ones(1, 1, 1), "self": image}
    call = Call(
        "adaptive_max_pool2d_backward.default", arguments | {"indices": torch.tensor([[[4711]]])}
    )
    assert call.prepare()[0].checks_values
    with pytest.raises(OperationFailed, match="outside the range 0 to 3") as raised:
        call.run()
    assert "4711" not in str(raised.value)


def test_batch_norm_writes_its_statistics_only_in_training():
    arguments = {"input": Operand(0), "running_mean": Operand(1), "running_var": Operand(2)}
    written = lookup("native_batch_norm.default").written
    assert written(arguments | {"training": True}) == (1, 2)
    assert written(arguments | {"training": False}) == ()


def test_least_squares_starts_from_free_pivots_whatever_memory_held():
    """PyTorch leaves them uninitialised, and LAPACK takes any but 0 to pin a column."""
    matrix = torch.tensor([[0.0, 1.0], [0.0, 1.0], [0.0, 1.0]])
    arguments = {"self": matrix, "b": torch.full((3, 1), 2.0), "driver": "gelsy"}
    for _ in range(50):
        junk = [torch.ones(2, dtype=torch.int32) for _ in range(100)]
        del junk
        solution, _, rank, _ = Call("linalg_lstsq.default", arguments).run()
        assert rank == 1 and solution.view(-1).tolist() == pytest.approx([0, 2])


def test_a_convolutions_layout_is_checked_though_another_thread_count_gave_it():
    """One thread gets PyTorch's own kernel, and two get oneDNN's, which keeps channels last."""
    call = convolution([(2, 8, 6, 6, 6), (2, 8, 1, 1, 1)], torch.float32, True, stride=[1])
    before = torch.get_num_threads()
    try:
        torch.set_num_threads(1)
        (expected,) = map(layout_of, call.run_in_pytorch())
        for _ in range(CALLS_BEFORE_SPECIALISING + 2):
            call.run((expected,))
        torch.set_num_threads(2)
        with contextlib.suppress(OperationFailed):
            assert layout_of(call.run((expected,))[0]) == expected
    finally:
        torch.set_num_threads(before)


@pytest.mark.parametrize("odd", [0.0, -torch.inf, torch.inf, torch.nan])
def test_attentions_softmax_gives_the_same_bits_once_it_is_specialised(odd):
    scores = torch.randn(3, 5, 37)
    scores[1, 2], scores[2, 0, 4] = odd, odd
    layouts = (layout_of(scores),)
    kernel = kernel_for("_safe_softmax.default", SELF | {"dim": -1}, layouts, layouts)
    expected = torch.ops.aten._safe_softmax(scores, -1).view(torch.int32)
    for _ in range(CALLS_BEFORE_SPECIALISING + 1):
        assert torch.equal(kernel.run([scores], ())[0].view(torch.int32), expected)
