"""Random valid convolutions between guard pages, with no trial first.

python -m tests.operations.convolutions --seconds 60 --threads 1

It fails if one crashes or shows old memory that a site would have run without a trial.
"""

import argparse
import ctypes
import mmap
import os
import random
import sys
import time

import numpy as np
import torch

from farpoint.site.kernels import trial_launcher
from tests.operations.calls import Call

CHANNELS = (1, 1, 2, 3, 4, 8, 15, 16, 17, 32, 33, 64, 96, 256)
SIZES = (1, 1, 2, 2, 3, 4, 5, 7, 8, 13, 16, 17, 28, 33, 64, 130, 224)
KERNELS = (1, 1, 1, 2, 3, 3, 3, 4, 5, 6, 7, 11, 16)
STRIDES = (1, 1, 1, 1, 2, 2, 2, 3, 4, 5, 8, 16, 40)
PADDINGS = (0, 0, 0, 1, 1, 1, 2, 3, 5, 9)
DILATIONS = (1, 1, 1, 1, 1, 2, 3, 6)
ELEMENTS_MAX = 500_000


def convolution(shapes, dtype, channels_last=False, **options):
    """The backward call if `shapes` has the gradient's after the input's and the weight's."""
    images, weight, *gradient = (torch.ones(shape, dtype=dtype) for shape in shapes)
    if channels_last:
        last = torch.channels_last if images.dim() == 4 else torch.channels_last_3d
        images, *gradient = (item.contiguous(memory_format=last) for item in (images, *gradient))
    usual = {"padding": [0], "dilation": [1], "transposed": False, "output_padding": [0]}
    arguments = {"input": images, "weight": weight, "groups": 1} | usual | options
    outputs = weight.shape[1] * arguments["groups"] if arguments["transposed"] else len(weight)
    if not gradient:
        return Call("convolution.default", arguments | {"bias": torch.ones(outputs, dtype=dtype)})
    wanted = {"grad_output": gradient[0], "bias_sizes": [outputs], "output_mask": [True] * 3}
    wanted["output_mask"][0] = len(images) != 3  # As in a first layer.
    return Call("convolution_backward.default", arguments | wanted)


def random_call(chance, dtype, is_even):
    """None if the options give no result or a large one. Even ones are alike on every axis."""
    axes, transposed = chance.choice((1, 2, 2, 3)), chance.random() < 0.4
    sizes = chance.choices(SIZES, k=axes)
    kernel, stride, padding, dilation = (
        chance.choices(pool[:usual]) * axes if is_even else chance.choices(pool, k=axes)
        for pool, usual in ((KERNELS, 11), (STRIDES, 7), (PADDINGS, 8), (DILATIONS, 1))
    )
    extra = [chance.randrange(step) if transposed else 0 for step in stride]
    groups = chance.choice((1, 1, 1, 2, 3, 16))
    inputs, outputs = (1, 1) if groups == 16 else chance.choices(CHANNELS, k=2)
    extents = []
    for at, size in enumerate(sizes):
        reach = dilation[at] * (kernel[at] - 1) + 1 - 2 * padding[at]
        grown = (size - 1) * stride[at] + reach + extra[at]
        extents.append(grown if transposed else (size - reach) // stride[at] + 1)
    batch = chance.choice((1, 2, 3, 17))
    channels = (inputs * groups, outputs) if transposed else (outputs * groups, inputs)
    shapes = [(batch, inputs * groups, *sizes), (*channels, *kernel)]
    shapes.append((batch, outputs * groups, *extents))
    if min(extents) < 1 or max(torch.Size(shape).numel() for shape in shapes) > ELEMENTS_MAX:
        return None
    options = {"stride": stride, "padding": padding, "dilation": dilation, "groups": groups}
    options |= {"transposed": transposed, "output_padding": extra}
    channels_last = axes > 1 and chance.random() < 0.4
    return convolution(shapes[: chance.choice((2, 3, 3))], dtype, channels_last, **options)


def run_until_a_crash(options, progress, end):
    torch.set_num_threads(options.threads)
    ctypes.c_int.in_dll(ctypes.CDLL(None), "guard_enabled").value = 1
    # As a number this is NaN, so an element that is left unwritten shows.
    ctypes.c_ubyte.in_dll(ctypes.CDLL(None), "guard_junk").value = 0xFF
    while time.monotonic() < end:
        progress[0] += 1
        if call := draw(options, progress[0]):
            kernel, tensors, _ = call.prepare()
            if options.risky or not kernel.needs_trial:
                kernel.needs_trial = False
                results = kernel.run(tensors, ())
                if any(item is not None and item.isnan().any() for item in results):
                    os._exit(1)
                progress[1] += 1


def draw(options, number):
    chance = random.Random(f"{options.seed} {number}")
    return random_call(chance, getattr(torch, options.dtype), is_even=not options.risky)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--risky", action="store_true", help="also those that would need a trial")
    options = parser.parse_args()
    if "LD_PRELOAD" not in os.environ:
        preload = {"LD_PRELOAD": str(trial_launcher.guard_allocator())}
        os.execve(sys.executable, sys.orig_argv, os.environ | preload)
    torch.set_num_threads(1)
    progress, end = np.frombuffer(mmap.mmap(-1, 16), np.int64), time.monotonic() + options.seconds
    crashes = []
    while time.monotonic() < end:
        if (child := os.fork()) == 0:
            run_until_a_crash(options, progress, min(end, time.monotonic() + 2))
            os._exit(0)
        if os.waitpid(child, 0)[1]:
            crashes.append(call := draw(options, progress[0]))
            print(call, "strides", call.arguments["input"].stride(), flush=True)
    print(f"{progress[1]} calls passed and {len(crashes)} crashed")
    sys.exit(any(not call.prepare()[0].needs_trial for call in crashes))


if __name__ == "__main__":
    main()
