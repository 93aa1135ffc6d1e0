# A view's gradient went to other elements after its base changed shape in place

**How it showed.** A tester of the core found it, with `find_view_gradient` and a fuzzer of views. After `row = h[1]; h.t_()` on a square `h`, the gradient
of `row` reached a column, and a small model's weights were off by 0.045 after ten steps. `as_strided` of a view, reaching elements outside that view,
lost their gradients after a write.

**Cause.** After any write, autograd rebuilds a view's node. For the CPU it uses the view's strides. For a tensor subclass it repeats the calls that made the
view, on the base as that is now. PyTorch has no switch for this. Only a view that itself changed shape was guarded.

**Fix.** Such views are marked, so that autograd raises when it would rebuild them: those of a base that changes its layout in place or through `data`, and
`as_strided` of a view that overlaps itself or that it leaves. Views that need no gradient, or were used before, work as they did. Raising at the change itself would
have refused those. The fuzzer now finds no wrong program in 2,200, where it had found 10. It has 68 refused, with an error that is PyTorch's own.

**Tests:** `tests/pointers/test_views.py`.

**Costs.** PyTorch keeps no list of views, so a change of shape in place looks through all of Python's objects if the base has live ones. It misses a view without
gradients that was taken out of the collector's sight, as happens above 50,000 pointers. `as_strided` takes one more Python call. Of a view with gaps it
is refused after a write even if it stays inside that view, which worked before.

**Two regressions of the first form,** found by a tester with `find_fill` and `find_scan`. It refused every `as_strided` of a view with gaps, and so
`fill_diagonal_` of a block. Now the strides are split along the view's axes to see whether they stay inside. It also searched for views when `data` was given
the same layout in other memory, as `vector_to_parameters` does, and when an empty `out=` got its size. Neither can mislead a view, so neither searches.
The search, of about 100 ms, stays for a base with live views, and where a dispatch mode or a composite kernel holds the base, as `matmul` of a vector does
with `out=` or under `FlopCounterMode`. A flat view of a base that is then unsqueezed is refused, although 0.3.0 had its gradient right.

**Open.** A rebuilt view's gradient is contiguous, where the CPU's has its base's strides. Its values are equal. See `tests/known_bugs/test_pointers.py`.
