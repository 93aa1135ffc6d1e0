"""What may leave a site: the `gate` holds `labels/` against `grants`, and writes the `audit`."""
