# Libraries took another algorithm than on the CPU

`pointers/averaged_model_gives_other_bits`, `pointers/torchmetrics_takes_its_gpu_branch`, `pointers/kornia_takes_other_algorithms`
and `pointers/torchvision_resizes_uint8_differently` all test the device, and treated a site as a GPU.

`AveragedModel` no longer counts sites among the devices with `foreach` kernels, and TorchMetrics' two tests are answered for it.
Kornia has dozens. So in its code and torchvision's, the expression `tensor.device.type` gives `"cpu"` for a pointer, while
`tensor.device` alone stays the site. Two checks of Kornia's that read extreme values are left out, since the gate would refuse
them on scans.

Of 26 Kornia functions, each with and without gradients, 6 differed before and none does now. All 26 still run on protected data.

Tests: `test_libraries.py`. Cost: once either library is imported, a pointer's `device` is a Python property. Code that keeps the
device in a variable and tests it later, as some of Kornia's geometry does, still takes its branch for GPUs.
