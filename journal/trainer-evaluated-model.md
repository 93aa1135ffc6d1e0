# evaluate measured another model than model() gave

`trainer/evaluate_measures_another_model_than_model` and `trainer/batchnorm_frozen_late_is_not_averaged`: each site evaluated
with its own buffers, and statistics were averaged only for layers that were training at that moment.

`consensus.py` now builds the first site's model at every site, attributes included. Only tensors whose digests differ travel.
Statistics of frozen layers are averaged if they differ. It costs `evaluate` a pass over the model and up to five round trips.

Tests: `test_consensus.py`.
