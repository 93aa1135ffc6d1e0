# Libraries took another algorithm than on the CPU

`pointers/averaged_model_gives_other_bits`, `pointers/torchmetrics_takes_its_gpu_branch`, `pointers/kornia_takes_other_algorithms`
and `pointers/torchvision_resizes_uint8_differently` all test the device, and treated a site as a GPU.

`AveragedModel` no longer counts sites among the devices with `foreach` kernels, and TorchMetrics' two tests are answered for it.
Kornia has dozens. So in its code and torchvision's, the expression `tensor.device.type` gives `"cpu"` for a pointer, while
`tensor.device` alone stays the site. Two checks of Kornia's that read extreme values are left out, since the gate would refuse
them on scans.

Of 26 Kornia functions, each with and without gradients, 6 differed before and none does now. All 26 still run on protected data.

Tests: `test_libraries.py`.

## Transforms, stored devices and functions of one record

Found by the author, while reading; they had expected failures and no script. A wrapper of `torch.func` is no pointer, and a device
in a variable is not read from one, so both took the branch for GPUs. Now `torch.device.type` itself answers `"cpu"` for a site when
Kornia or torchvision reads it. That replaced the search of their bytecode, and the special case for torchvision's `elastic`.

A function of one record cannot ask whether a value is extreme, so `laplacian` and `box_blur` overflowed where the CPU does not.
There they now run both ways, and `torch.where` chooses.

Costs: once either library is imported, every device's `type` is a Python property. In a function of one record those filters do
both computations.

## What cannot be fixed

Any other code that asks where a tensor is gets the truth, and may then compute something else. The question is the same
expression whatever it is asked for. `if x.device.type != "cpu": x = x.cpu()` before `numpy()` needs the truth, and so does
PyTorch wherever it chooses between reading memory and dispatching. `x / 3 if x.device.type == "cpu" else x * (1 / 3)` needs the
lie. Raising would refuse both, and every log line that prints a device. Only reading the code tells them apart, so the lie is told
to libraries whose tests of the device have been read, and to nobody else.
