import random

import pytest
import zstandard

from farpoint.errors import ProtocolError
from farpoint.wire import compression
from farpoint.wire.limits import VALUE_PIECE_BYTES


@pytest.mark.parametrize("planes", [1, 2, 4, 8, 16])
@pytest.mark.parametrize("size_bytes", [4096, 100_000, VALUE_PIECE_BYTES])
def test_the_same_bytes_come_back(planes, size_bytes):
    data = bytes(random.Random(planes).choices(range(8), k=size_bytes))
    compressed = compression.compress(memoryview(data), planes)
    assert len(compressed) < 0.6 * size_bytes
    assert compression.decompress(memoryview(compressed), planes) == data


@pytest.mark.parametrize("data", [b"", bytes(100), random.Random(0).randbytes(100_000)])
def test_what_would_gain_little_is_left_alone(data):
    assert compression.compress(memoryview(data), 4) is None


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(b"", id="empty"),
        pytest.param(zstandard.compress(bytes(4096))[:-1], id="cut short"),
        pytest.param(zstandard.compress(bytes(4097)), id="not whole elements"),
        pytest.param(zstandard.compress(bytes(VALUE_PIECE_BYTES + 4)), id="too long"),
        pytest.param(
            zstandard.ZstdCompressor(write_content_size=False).compress(bytes(4096)), id="no length"
        ),
    ],
)
def test_a_malformed_parcel_is_refused(data):
    with pytest.raises(ProtocolError):
        compression.decompress(memoryview(data), 4)
