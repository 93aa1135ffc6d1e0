# Different echoes and b-values were joined

**Who found it.** A tester, with the script `unlike_contrasts`.

| Wrong | Cause | Fix |
|---|---|---|
| Half of each of two echoes became one volume | Contrasts were compared only where a position repeats | A volume's echo times must agree to a quarter, and its b-values to a tenth |
| b = 0, 500, 1000 and b = 0, 800, 2000 became the same channels | Nothing compared them between records | They are a fact of the field, to the nearest 50, so appends compare them too |
| `--colour grey` did nothing to an RGB MetaImage | The format cannot say that its components are colours | The option is refused there |

The tester's script `impt` then showed that one channel without a b-value hid the others', and that an echo time of zero was refused.
The first now counts as b = 0, and the second as unstated.

**Test.** `tests/importers/test_contrasts.py`.

**Not taken.** Echo times, and the b-value of a series that has just one, are not compared between records. Cohorts from several scanners
differ in those as a matter of course. B-values in private tags are not read.

**Cost.** A cohort of mixed b-values needs `--units FIELD=arbitrary`.
