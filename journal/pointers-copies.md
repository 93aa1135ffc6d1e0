# Copies and pickles of pointers did not follow the CPU's rules

`pointers/deepcopy_keeps_parameter_gradients` gave a copied model a wrong first step, and
`pointers/deepcopy_keeps_parameters_sharing_memory` left its parameters tied. `pointers/copies_of_parameters_lose_attributes` and
`pointers/save_drops_attributes_and_shared_views` lost attributes and ties. One rule had served tensors and parameters alike.

Each of `copy`, `deepcopy` and pickling now has the CPU's rule for tensors and for parameters. Saved views share one local
storage, of which only their own elements are fetched.

Tests: `test_moves.py`. Cost: a small view is saved with the size of its whole storage, as on the CPU.
