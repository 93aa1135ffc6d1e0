# A skipped call imitated its loss's graph

`plan_crashes_when_step_freezes_its_model`, `introspection_tells_a_skipped_call`, `inner_node_of_a_skipped_call_cannot_run`,
`plan_keeps_old_gradient_shape_after_pruning` and, on PyTorch 2.11, `replayed_loss_has_dead_graph_nodes`.

A skipped call rebuilt a returned graph from custom nodes, which held the leaves and could not run. That code is deleted, and a call
that returns a graph is matched. A skipped call also raised a version counter once however often it wrote, and now counts every write.

`tests/plans/test_returned_graphs.py` shows them. The cost: a step that returns `loss` and not `loss.detach()` runs its Python,
and `why_not_skipped` says so.
