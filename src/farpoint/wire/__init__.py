"""Messages, framing and the table of allowed operations. Nothing here does I/O."""
