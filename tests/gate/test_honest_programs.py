"""What researchers ordinarily compute may leave under an aggregates grant, and is right."""

import monai
import pytest
import torch

from tests.gate.honest import EXACT, PROGRAMS
from tests.gate.wards import PlainWard

pytestmark = [
    pytest.mark.filterwarnings("ignore::UserWarning"),
    pytest.mark.usefixtures("without_meta_tensors"),
]


@pytest.mark.parametrize("name", PROGRAMS)
def test_its_result_leaves(ward, name):
    ward.site.manual_seed(0)
    result = PROGRAMS[name](ward)
    assert result.numel() and result.isfinite().all()
    if name in EXACT:
        torch.manual_seed(0)
        assert torch.equal(result, PROGRAMS[name](PlainWard()))


def test_percentiles_of_scans_too_large_for_monai_to_keep_in_pytorch(ward):
    def scaled(ward):
        scale = monai.transforms.ScaleIntensityRangePercentiles(0.5, 99.5, 0, 1)
        large = (scan.repeat(1, 63, 2, 2) for scan in ward.data["volumes"][:10])
        return sum(scale(scan)[:, :16] for scan in large).cpu()

    torch.testing.assert_close(scaled(ward), scaled(PlainWard()))
