"""The protocol's times and limits. Both ends rely on them."""

VERSION = 4

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30

LEASE_S = 28.0
TICK_S = 0.25
BEAT_S = 0.5
STALL_GRACE_S = 1.0
"""How much later a door that has just stalled expires a lease, so that it reads renewals first."""
CLOCK_DRIFT_MAX = 0.001
"""Between two machines' monotonic clocks, in seconds a second."""
OVERDUE_S = 1.25
"""A free that has waited this long in the stream goes round it."""
COLLECT_S = 2.0
"""A pointer dropped in a reference cycle brings a collection within this time."""
HOLD_S = 0.7
"""A plan holds instructions back, or keeps its snapshot unused, for this long and up to a tick."""

assert LEASE_S + STALL_GRACE_S + 2 * TICK_S < 30, "a dead client's objects go within 30 s"
assert COLLECT_S + HOLD_S + OVERDUE_S + 4 * TICK_S < 5, "dropped pointers go within 5 s"

CHUNK_BYTES = 64 * KIB
FRAME_BYTES_MAX = 256 * KIB
UPLOAD_PIECE_BYTES = MIB
"""A site holds several copies of a piece while it passes."""
VALUE_PIECE_BYTES = MIB
"""A fetch or transfer leaves in pieces, so that copying and sending overlap."""
COMMAND_BYTES_MAX = 64 * MIB
VALUE_BYTES_MAX = 2 * GIB
"""The largest tensor that one fetch or transfer carries."""
CREDIT_BYTES = 64 * MIB
"""A client waits while more than this is unexecuted; a site, while more is undelivered."""
FLOWS_MAX = 4096
"""On a link between sites."""
FIRST_CREDIT_BYTES = 4 * MIB
"""What a client sends of that before the site has named its session's part."""
BACKLOG_BYTES_MAX = 4 * CREDIT_BYTES
MESSAGE_BYTES_MAX = VALUE_BYTES_MAX + BACKLOG_BYTES_MAX
MESSAGE_OVERHEAD_BYTES = 512
"""What a waiting message is charged beside its bytes, so that tiny ones cannot pile up."""
DECODED_BYTES = (96 * MIB, 320 * MIB)
"""A client's message may take its session's quota once decoded, kept between these two."""

DEFINITIONS_MAX = 16_384
SIGNATURE_BYTES_MAX = 4 * MIB
PLAN_INSTRUCTIONS_MAX = 200_000
FIELDS_MAX = 16_384
"""In a dataset. A client sets this many ids aside when it opens one."""
OBJECTS_MAX = 4_000_000
NAME_CHARACTERS_MAX = 256
MESSAGE_CHARACTERS_MAX = 8192
"""Of an error's message."""
SHARE_LIFETIME_S_MAX = 3600.0
GENERATOR_STATE_BYTES = 5056
