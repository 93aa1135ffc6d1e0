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

## Tried again later

See `pointers-default-generator.md`, `pointers-buffers-left-behind.md`, `pointers-cpu-branches.md` and `pointers-autocast-cache.md`.
Each also says what is still open, in `tests/known_bugs/test_pointers.py`, and why.
