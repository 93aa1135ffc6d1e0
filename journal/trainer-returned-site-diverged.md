# A returned site trained other weights

A tester of the clients found it, with `returned_site_diverges`. A newcomer's optimizer loads only a `state_dict`, so a count in an attribute or a
hook began again. Means of gradients never bring weights together, and `model()` gave the first site's. Loading also replaced a learning rate that
was the script's tensor with a copy.

**Fix.** Such a rate is written in place. Once a site has joined, the weights' digests are compared before each checkpoint and at the end of each `fit`,
and a newcomer that alone differs is an error. Copying the optimizer's Python was not tried, since setting Python back has given wrong results before.

**Costs.** A pass over the weights and a round trip at those times. With two sites, an optimizer that adds noise of its own is refused after a return. With
plain means of weights, nothing parts for good, so the state only starts afresh, as the manual says.

Tests: `test_a_returned_site_whose_optimizer_lacks_state_is_an_error` and `test_a_rate_that_is_a_tensor_stays_the_script_s`.

**Open.** The same tester saw that a lost site which rejoins when a script resumes gets no `SiteReturned`. The weights are right. No fix was tried, and it has an expected failure.

## Writing in place overwrote the script's tensor

A tester found it, with `lr_base` and `c_newcomer_lr`. A script that assigned `base * factor` lost `base`, which the newcomer's optimizer still held. 0.3.0 was right.
A newcomer now keeps only a tensor that its source holds too. Loading writes only to one that differs, has been written before and is no view, and otherwise assigns, as 0.3.0 did.
Tests: `test_a_newcomer_leaves_the_script_s_base_rate_alone` and `test_going_back_writes_only_to_a_rate_that_is_edited_in_place`.

The same tester confirmed the cost above for an optimizer that adds noise (`grad_noise`), which 0.3.0 ran. It stays an error, with an expected failure.

Two more of its finds are as in 0.3.0, and no fix was tried. If a run ended with a site out, a rerun's last `evaluate` includes that site, which has an expected failure.
A checkpoint of 2cdebb6 or 9045a69 whose scheduled rate is a tensor resumes once, and the next time raises `SetupError` (`c_tensor_lr`). It has no test.
