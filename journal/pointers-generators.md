# Nothing saved or restored the sites' generators

`pointers/checkpoint_redraws_dropout`, `pointers/checkpoint_of_row_numbers_redraws_dropout` and
`pointers/checkpoint_with_keyword_or_second_site` recomputed with other masks, so their gradients were wrong.
`pointers/fork_rng_does_not_undo_draws`, `pointers/fork_rng_leaves_sites_reseeded` and
`pointers/fork_rng_undoes_each_sites_own_seed` kept draws and seeds that should have been undone. PyTorch saves only the devices
that it can see among a call's arguments, but seeds them all. `pointers/each_session_repeats_the_same_random_numbers` started
every session from `initial_seed()`.

The CPU's state now also stands for the sites'. A site saves its generator just before a thread that holds such a state changes
it. A state that has lost that link makes the next draw raise. Each later session derives another seed from the first.

The state was at first made with `as_subclass`. That gave a view, which compiled code detaches, so a compiled checkpoint failed
even on the CPU. It is no view now. See also `pointers-default-generator.md`.

Tests: `test_generators.py`, `test_combinations.py`. Cost: one saved state at a site for each checkpoint that draws there.
