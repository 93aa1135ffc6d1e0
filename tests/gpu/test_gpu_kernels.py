"""Every kernel that runs on the GPU, on the calls in PyTorch's own test samples."""

import collections

import pytest
import torch

from farpoint.site.block import Block, Step
from farpoint.site.compiler import graphs
from farpoint.site.gpu import device
from farpoint.site.gpu.kernels import ON_GPU, GpuKernel, runs_on_gpu
from farpoint.site.kernel_internals import zeroed_allocations
from farpoint.wire.operations import lookup
from farpoint.wire.tensors import layout_of
from tests.operations.calls import raw_bytes, snapshot, tensors_in
from tests.operations.harvest import harvest_calls

pytestmark = [
    pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU"),
    pytest.mark.filterwarnings("ignore"),
]

Case = collections.namedtuple("Case", "call kernel operands scalars expected")


@pytest.fixture(scope="module")
def cases():
    """Each call that a GPU site would run on the GPU, with what the CPU makes of it."""
    harvested, _ = harvest_calls(6, 3, (torch.float32, torch.int64))
    device.start()
    found = []
    with torch.inference_mode():
        for name, calls in harvested.items():
            if lookup(name).packet in ON_GPU:
                found += filter(None, map(_case, calls))
        yield found
    torch.cuda.set_stream(torch.cuda.default_stream())


def _case(call):
    on_cpu = call.map_tensors(snapshot)
    with zeroed_allocations:
        returned = on_cpu.run_in_pytorch()
    given = tensors_in(on_cpu.arguments)
    fresh = [None if any(item is other for other in given) else item for item in returned]
    if call.prepare()[0].operation.shapes_depend_on_values(*_described(call)):
        return None
    layouts = tuple(None if item is None else layout_of(item) for item in fresh)
    kernel, operands, scalars = call.prepare(layouts)
    if not runs_on_gpu(kernel):
        return None
    expected = [item for item in fresh if item is not None] + [given[at] for at in kernel.written]
    return Case(call, GpuKernel(kernel.signature), operands, scalars, expected)


def _described(call):
    kernel = call.prepare()[0]
    return kernel.signature.arguments, kernel.operands


def _soil_free_memory(byte):
    for segment in torch.cuda.memory_snapshot():
        address = segment["address"]
        for block in segment["blocks"]:
            if block["state"] == "inactive":
                free = torch._C._construct_storage_from_data_pointer(
                    address, device.GPU, block["size"]
                )
                free.fill_(byte)
            address += block["size"]


def _outcome(case, run, byte=None):
    """The results and written operands, on the host."""
    operands = [device.copy_to(device.GPU, item, layout_of(item)) for item in case.operands]
    if byte is not None:
        _soil_free_memory(byte)
    device.generator().manual_seed(5)
    values = [*run(operands), *(operands[at] for at in case.kernel.written)]
    assert all(item.is_cuda for item in values)
    return [device.copy_to(device.HOST, item, layout_of(item)) for item in values]


def _is_close(ours, theirs):
    if layout_of(ours) != layout_of(theirs):
        return False
    return torch.allclose(ours.cdouble(), theirs.cdouble(), 2e-2, 2e-3, equal_nan=True)


def test_results_are_the_cpus_and_show_no_old_memory(cases):
    faults, refused, ran = [], [], set()
    for case in cases:

        def run(operands, case=case):
            return case.kernel.run(operands, case.scalars)

        try:
            one, other = _outcome(case, run, 0x7B), _outcome(case, run, 0xC3)
        except Exception as error:
            device.wait()
            refused.append(f"{case.call}: {error}"[:300])
            continue
        ran.add(case.kernel.operation.packet)
        if not all(map(_is_close, one, other)):
            faults.append(f"depends on free memory: {case.call}")
        elif not case.kernel.operation.random and not all(map(_is_close, one, case.expected)):
            faults.append(f"differs from the CPU: {case.call}")
    print(f"{len(cases)} calls of {len(ran)} operations; refused:", *refused, sep="\n")
    print("never run:", *sorted(ON_GPU - ran))
    assert not faults, "\n".join(faults)
    assert len(refused) < len(cases) / 50


def test_a_graph_gives_the_bits_of_its_kernel(cases, monkeypatch):
    monkeypatch.setattr(graphs, "STEPS_MIN", 1)
    faults, captured, plain = [], 0, set()
    for case in cases:
        kernel = case.kernel
        if kernel.checks_values:
            continue
        inputs = tuple(range(len(kernel.operands)))
        outputs = tuple(range(len(inputs), len(inputs) + len(kernel.results)))
        step = Step(kernel, inputs, (0,) * len(inputs), tuple(case.scalars), outputs)
        runner = graphs.GraphRunner(
            Block((step,), inputs, kernel.written, outputs), kernel.operands
        )

        def run(operands, runner=runner, outputs=outputs):
            return [*runner.run(operands, [None] * len(outputs), ()), torch.rand(1, device="cuda")]

        try:
            direct = _outcome(case, run)
        except graphs.StepFailed:
            continue
        for replayed in (_outcome(case, run), _outcome(case, run)):
            if list(map(raw_bytes, direct)) != list(map(raw_bytes, replayed)):
                faults.append(str(case.call))
        if runner in graphs.scratch.graphs:
            captured += 1
        else:
            plain.add(kernel.operation.name)
    print(f"{captured} graphs; at times without one:", *sorted(plain))
    assert not faults, "\n".join(faults)
    assert captured > len(cases) / 2
