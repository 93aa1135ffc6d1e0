# Copies of a model lost hooks and attributes, or failed

`trainer/model_of_dynunet_cannot_be_fetched` kept outputs with graphs in a list, where `copy_on` did not look.
`trainer/gradient_hooks_of_parameters_are_dropped` and `trainer/attributes_of_parameters_are_dropped` trained another model, since each
parameter was made anew.

`copy_on` now follows every reference that `deepcopy` could, and carries both kinds of hook and all attributes. A subclass of
`nn.Parameter` cannot be at a site, so it is refused.

Tests: `test_consensus.py`.
