# A sum of gradients had other strides, and later kernels other bits

`pointers/summed_gradients_change_strides_then_bits` gave a channels-last EfficientNet other gradients. Autograd adds a CPU
tensor's gradients in place when nothing else holds the first, and a subclass's never. The strides of axes of length 1 then
differ.

Such a sum now gets the first gradient's strides. The engine's own addition is told from one in a formula by the stream guard that
it holds, which the native device guard counts. The current node cannot tell them apart, since it is the same for both.

Test: `test_gradient_sums.py`. Of 300 of its seeds, 51 differed before and none does now. Cost: an addition of two tensors with an
axis of length 1 and unusual strides is never repeated natively.
