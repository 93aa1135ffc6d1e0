"""The one record of what a site holds and allows, as a small transactional key-value store.

Dataset versions, deletions, grants, blocks, the stop switch, privacy budgets and the audit log's
head are written against `Catalogue` alone. `Embedded` implements it for one machine.
"""

from farpoint.site.catalogue.embedded import Embedded
from farpoint.site.catalogue.interface import Catalogue, Transaction, View

__all__ = ["Catalogue", "Embedded", "Transaction", "View"]
