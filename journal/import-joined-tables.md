# Joined tables gave wrong labels, and headings became records

**Who found it.** A developer, from remembered leads. The cases of `tests/importers/test_joined_tables.py` reproduce them: 46 of the
first CSV cases failed before the fix.

| Wrong | Cause | Fix |
|---|---|---|
| Below a second header `id,age,label`, ages were stored as labels | Only an exact repeat was known as a header. Any other was a row for an absent scan | `headings.py` refuses a row of titles above a row that is read, unless the read columns keep their titles |
| In `id,age,id.1,label`, labels went to the patients of the first table | Only one column of ids was looked at | `id_columns.py` refuses a column with the same ids in other rows, if a label could be its own |
| With `--non-finite`, rows of units and sections' titles became records | An empty label was filled in | They are refused where every row is read |
| A first table without the wanted column vanished | It was taken for titles | Rows above the header with ids like those below are refused |
| A row that had lost a cell gave its next cell as the label | Short rows were padded at the end | They are refused if all full rows have a last cell |

**Ordinary tables.** Small numbers equal numbered ids by chance, so they count as ids only under a title for ids. A row whose id is like the
others, or that shares a word with another row, is a record.

**Failed try.** Taking any full row of words among numbered ids for a header refused rows of absent scans whose ids had a rare pattern.

**Regressions.** A tester's script `impt` showed that the first rule refused ordinary tables: a count beside 15,000 numbered ids, a patient's
id beside an image's, `matched_control`, a last note that some rows leave out, and a row of words for an absent scan. A second column of ids must now
be about as free of repeats as the first and have no title that refers to other records, and consecutive numbers count like small ones.
A short row must end in what could be the last column's value. The script also showed that `id2` was not known as a title for ids.

**Still open.** Pasted ids that skip over a tenth of the numbers look like patients' numbers beside a count of rows, and those under
a title such as `control_id` look like references.

**Cost.** A first record that has only a name, or only an id of a pattern that no other has, needs `NA` in its cells. Rows whose columns
change places without a header are still not seen.
