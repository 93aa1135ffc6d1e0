"""What researchers are told about a dataset's numbers."""

import pytest
import torch

import farpoint as fp


def test_a_researcher_reads_the_descriptions_after_a_restart():
    fields = {"scans": torch.zeros(12, 1, 2, 2), "labels": torch.zeros(12), "age": torch.ones(12)}
    described = {
        "scans": fp.FieldDescription(spacing=(0.5, 0.7), units="HU", modality="CT"),
        "labels": fp.FieldDescription(classes=("well", "ill")),
    }
    with fp.LocalCluster(sites=1, rtt_ms=1) as cluster:
        [site] = cluster.site_names
        cluster.add_dataset(site, "d", fields, described)
        with pytest.raises(fp.SetupError, match="field 'label'"):
            cluster.add_dataset(site, "e", fields, {"label": fp.FieldDescription()})
        with pytest.raises(fp.SetupError, match="not valid"):
            cluster.add_dataset(site, "e", fields, {"labels": fp.FieldDescription(classes=(1, 2))})
        cluster.grant(site, "d")
        cluster.restart(site)
        with cluster.connect() as session:
            found = session.sites[site].datasets()["d"].descriptions
    assert found == {**described, "age": fp.FieldDescription()}


def test_what_is_kept_for_appends_stays_at_the_site():
    kept = fp.FieldDescription(is_mask=True, facts=(("name of scan 0, segment 3", "9f2c"),))
    with fp.LocalCluster(sites=1, rtt_ms=1) as cluster:
        [site] = cluster.site_names
        cluster.add_dataset(site, "d", {"masks": torch.zeros(12, 2)}, {"masks": kept})
        cluster.grant(site, "d")
        with cluster.connect() as session:
            found = session.sites[site].datasets()["d"].descriptions
    assert found == {"masks": fp.FieldDescription(is_mask=True)}
