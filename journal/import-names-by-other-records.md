# Visits, loose records and short names that one path could not settle

**Who found it.** The known issues, with ten expected failures in `tests/known_bugs/test_imports.py`. Seven are now refused.

| Wrong | Cause | Fix |
|---|---|---|
| `ct` went with `baseline/mask`, and `t1` with `baseline/flair` | A first visit in only one path passed | A folder that names a visit must be in both paths or in a pattern. A mask may still lie above its scan |
| `mask` went with the picked `baseline/ct`, beside `month6/ct` | Files that no pattern picked were not looked at | The same scan in another visit's folder is a doubt |
| `t1_1` went with `flair_2` | Any number was a series' | A count from 0 or 1 is one only beside a converter's JSON files |
| `ann_lee` vanished beside `ann_ven` | One further word was always a kind of file | After a name that ends in a letter it must be listed, or recur |
| `north_art_13` vanished beside `north_ven_11` and `south_ven_12` | A count of records had to begin at 1 | An unbroken run from 10 up counts too |
| `1/seg_2` and `2/seg_1` were swapped | A short number may count files | `short_names.py` compares that place in all records |

**Tests.** The last nine in `test_names_in_paths.py`.

**Still open.** What is left has the very names of an ordinary export, and no other record shows a difference: `baseline/ct` with a later
visit's `mask`, `autumn/mask`, `spring/t1` with `flair`, the visits `t1_2` and `flair_3`, the record `p1_b` beside `p1_ven`, and a lone `1/seg_2`.

**Failed try.** Taking eight different final numbers for a count of records would refuse exports that number each series across patients.

**Undone.** Taking every folder of unknown words for a visit refused 18 of 29 ordinary names for a mask's folder, such as `aorta` and
`STAPLE`, and `OCT` beside `OCTA`. A tester found that with the script `impt`. Only the usual words for visits count now. The same script
showed three more false refusals, which are gone: a number in front that orders channels, one count through all records, and series' numbers
that are mostly records' names by chance.

**Cost.** A mask in a folder such as `baseline/` needs `--same-visit masks` if its scan is in none. So do a few records whose series' numbers
happen to be exactly their names in another order.
