"""Does once, in the fork server, what every executor would otherwise do in its first steps."""

import torch
import torch.nn.functional as F

from farpoint.site import compiler
from farpoint.site.executor.build import site_build
from farpoint.site.kernels import shared_verdicts
from farpoint.wire import operations


def run() -> None:
    """PyTorch must be set to one thread, so that it starts no pool."""
    shared_verdicts.share_with_children()
    site_build()
    for name in operations.allowed_names():
        operations.lookup(name)
    with torch.inference_mode():
        compiler.warm_up()
        # oneDNN and MKL set themselves up.
        maps = F.conv2d(torch.ones(2, 8, 8, 8), torch.ones(8, 8, 3, 3)).flatten(1)
        (maps @ maps.T).tanh().sqrt()
