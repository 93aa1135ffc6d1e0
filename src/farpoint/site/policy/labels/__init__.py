"""Labels: what each storage owes to protected records. `site.gate` decides what may leave.

label, rows     what a label holds
geometry, view  from a storage's rows to an operand's axes; `write` goes back
flow, pooling   the general rule, for values with and without a record axis
table           which rule each operation has, in arithmetic, layers, rearranging or indexing
trace, rule     memoisation, for one call and for a block
"""

from farpoint.site.policy.labels.label import (
    OPEN,
    UPLOADED,
    Kind,
    Label,
    Source,
    holds_any,
    of_aggregate,
)
from farpoint.site.policy.labels.rule import BlockRule, Rule, rule_for
from farpoint.site.policy.labels.uploads import of_upload

__all__ = [
    "OPEN",
    "UPLOADED",
    "BlockRule",
    "Kind",
    "Label",
    "Rule",
    "Source",
    "holds_any",
    "of_aggregate",
    "of_upload",
    "rule_for",
]
