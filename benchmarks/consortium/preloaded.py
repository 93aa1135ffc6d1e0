"""What the fork server imports once, so that all researchers' processes share its pages."""

import gc

import torch

import farpoint as fp
from benchmarks.consortium import worker
from benchmarks.consortium.mixed import worker as mixed_worker
from farpoint import reference

torch.set_num_threads(1)
# Creating an optimizer makes PyTorch do its lazy imports.
torch.optim.SGD(reference.Classifier().parameters())
IMPORTED = (worker, mixed_worker, fp.Trainer, fp.connect, fp.plan, fp.average)
gc.freeze()
