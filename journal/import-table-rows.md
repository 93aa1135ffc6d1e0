# A table's rows vanished, shifted or were made up

| Script | Cause | Fix |
|---|---|---|
| `imports/data_row_taken_for_header`, `imports/annotated_row_taken_for_header` | The header was the widest row that named the column | It is the first, unless that is a title with no labels under it. Doubt is refused with both lines |
| `imports/stray_quote_swallows_rows` | Quotes were parsed leniently | They are parsed strictly, and a quoted cell whose lines look like rows is refused |
| `imports/row_with_extra_cell_shifts_labels`, `imports/row_names_shift_columns` | Empty cells past the header were dropped | Any wider row is refused |
| `imports/summary_or_repeat_becomes_record`, `imports/other_summaries_become_records` | A few exact words marked a summary, and ids were compared exactly | `summaries.py` also knows words after a run of numbered ids. Ids are compared as labels find them |
| `imports/filled_excel_cells_read_as_missing`, `imports/formulas_read_as_missing` | calamine gives both as empty | They are found in the workbook's XML, and refused in columns that are read |

**Tests.** `tests/importers/test_table_doubts.py`. One case in `test_labels.py` now expects the stray quote to be named. The test of two
spellings in `tests/steward/test_record_map.py` imports pictures, since a table with both is refused.

**Cost.** A table whose rows end in a separator, and whose header does not, is refused. So are empty cells in `.xlsb`, which hides merges.
