"""Labels: what each storage owes to protected records. `policy.gate` decides what may leave.

They guard against accidents, not against a researcher who tries. An operation keeps its records
apart unless a rule says that it sums them, so a guess about where they lie refuses nothing.

label, rows       what a label holds
geometry, view    from a storage's rows to an operand's axes; `write` goes back
flow, pooling     the general rule, for values with and without a record axis
masks, batches    which records a product or a `where` keeps; which rows a layer keeps
groups, extremes  sums by group, and order statistics
terms, census     which records show in a sum; which classes of a dataset are rare
uneven            what becomes of a batch's sum that shows a record
pieces            reading values with bounded memory
table             the operations with rules of their own, in arithmetic, joining and indexing
step, trace, rule memoisation, for one call and for a block
"""

from farpoint.site.policy.labels.call import ValuesNeeded
from farpoint.site.policy.labels.label import OPEN, Kind, Label, Source, holds_any, of_aggregate
from farpoint.site.policy.labels.rule import BlockRule, Rule, rule_for

__all__ = [
    "OPEN",
    "BlockRule",
    "Kind",
    "Label",
    "Rule",
    "Source",
    "ValuesNeeded",
    "holds_any",
    "of_aggregate",
    "rule_for",
]
