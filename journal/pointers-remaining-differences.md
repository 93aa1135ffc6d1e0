# Differences from the CPU that had only a caveat

None of these had a script.

## Fixed

- **MONAI's AUROC and average precision** differed in their last digits. MONAI adds in a loop, in the labels' type, and for AUROC
  only from the first tie on. The site now adds the same terms in that order and type, with `bincount`. `cumsum` adds in float64,
  and the gate refuses it and `index_add` here. Labels in float16, or over 2²³ in float32, raise. MONAI's count of ties wraps around
  for `uint8` labels (0.05 for an AUROC of 0.84), and that is not imitated. Cost: up to one more wait.
- **Kornia's `box_blur` and `laplacian`** skipped their check for extreme values and NaN. They now ask the site a yes or no. Cost: a wait.
- **Code that stores a device** before it tests it: Kornia's `RANSAC` now runs on fetched matches, and torchvision's `elastic`
  widens float16. A search of MONAI, Kornia, TorchMetrics, TorchSurv and torchvision for such tests found no other that changes a result.
- **Threads' draws** are undone by a restored state if the threads both began and ended since it was taken. A checkpoint whose
  function drew in a pool of its own had wrong gradients.
- **Buffers**: a plain attribute that is a buffer moves with it, and modules that move one by one go on sharing one. Cost: each
  buffer that leaves the CPU is copied and hashed once.
- A view that moved through two sites counts as a view under autocast.

Tests: `test_libraries.py`, `test_generators.py`, `test_moves.py`, `test_autocast.py`.

## Open, in `tests/known_bugs/test_pointers.py`

- **`torch.default_generator`.** A prototype patched the C type, and did restore and seed the sites. But that object is how code names
  the CPU's generator alone: the trainer, the reference model and MONAI's `DataLoader` do. With the patch, making a loader erased the
  sites' own seeds, and a loader for each epoch repeated the noise. Raising would refuse the same programs.
- **Threads that outlive a restore.** A pool's worker cannot be told from a thread that drives a site of its own. Undoing its draws
  would give that thread's checkpoints other masks.
- **A reference to a buffer from outside.** Giving buffers identity, as parameters have, would turn one tensor of class weights, given
  to a loss at each site, into a pointer to the last. Reads of a CPU tensor cannot be intercepted, so nothing can raise.
- **Other code that tests for the CPU.** Answering `"cpu"` everywhere would send PyTorch's and the program's own memory accesses to pointers.
- **Autocast of a weight moved with `copy=True`, moved for each use, or fetched as a view.** `_to_copy` gets the same arguments with
  and without `copy=True`. Sharing one cast among a leaf's copies would give stale values for a true copy that was changed since,
  which is worse than other last bits. The CPU's own cache is in C++.
- **Kornia's check in a function of one record**, which may read no value.
