# Saving told a stranger which imports exist

**How it showed.** `store/saving_tells_a_stranger_which_datasets_exist`. Opening a lost import told the same, by `ObjectLost`.

**Cause.** Imports and saves have one set of names.

**Fix.** A save under the name of an import on which its owner has no grant is kept beside it, under a reserved ending that only the
steward sees (`site/policy/save_names.py`). Names of their own for each researcher would have changed the format and every steward's command.
Researchers still find each other's names taken.

**Test.** `tests/gate/test_strangers.py` compares 17 requests on an import's name and on an unused one.
