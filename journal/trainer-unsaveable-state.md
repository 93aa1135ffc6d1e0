# Checkpoints that could not be written or read

`trainer/buffer_is_cut_to_its_first_type_on_resuming` and `trainer/buffer_that_grew_cannot_be_resumed`: a saved buffer was copied
into the tensor that the model began with. It now replaces one of another type, shape or device.

`trainer/numpy_clip_norm_loses_the_checkpoint` and `trainer/complex_weights_lose_the_checkpoint` failed at the first write. The norm
is now a float, a run's terms are serialised when the Trainer is made, and files hold bytes with the type in the name.

Tests: `test_checkpoint_contents.py`.
