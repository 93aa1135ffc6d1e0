# Half a step was built on and saved

In `trainer/ctrl_c_in_a_reports_evaluate_saves_a_torn_step` and `trainer/error_in_a_reports_evaluate_leaves_a_torn_step`, a look
at the model was interrupted while it took steps again. The next step cleared the flag that said so.

`timeline.py` now owns the flag. It covers a whole way back, and is checked before each step and snapshot. A tear that a loss caused
raises that loss again, so the next `fit` tries to recover. A second fault in the recovery from a withdrawal is therefore outlived.

Tests: `test_going_back.py`.
