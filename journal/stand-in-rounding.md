# Two native steps rounded otherwise than their kernels

`medium_precision_product_replays_with_other_bits`: under a reduced precision PyTorch multiplies with oneDNN. MKL's product agreed on
the proof's samples, but not in the sign of an underflow. No recipe is now offered under such a precision.

`tile_loop_rsub_of_one_number_has_other_bits`: the loop spread a first operand of one element and proved only the dense call, while
PyTorch rounds `alpha` times that element apart in its scalar tail. A sample of the real call could agree by chance, so arithmetic
is now spread only if it rounds once.

`tests/compiler/test_stand_ins.py` shows both. Those calls now run their kernels.
