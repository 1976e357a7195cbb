"""Discovery and validation of party IDs in a market directory that a user wrote."""

import pytest

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster import ClusterOptions
from lattice_exchange.simulation.cluster.configuration import configure_cluster
from lattice_exchange.simulation.market_directory import MarketDirectory


def create_market(root, relative_paths):
    for relative_path in relative_paths:
        path = root / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    return MarketDirectory(root)


def test_hidden_and_unrelated_files_are_ignored(tmp_path):
    ignored_paths = ["sellers/._st.marys.npz", "sellers/notes.txt", "buyers/.backup/train.npz"]
    party_paths = ["sellers/st.marys.npz", "sellers/7.npz", "buyers/Buyer_2/train.npz"]
    market = create_market(tmp_path, ignored_paths + party_paths)

    market.validate_party_ids()

    assert market.list_seller_ids() == ["7", "st.marys"]
    assert market.list_buyer_ids() == ["Buyer_2"]


@pytest.mark.parametrize(
    ("relative_path", "expected_message"),
    [
        ("sellers/St Marys.npz", "invalid party ID 'St Marys'"),
        ("buyers/_old/train.npz", "invalid party ID '_old'"),
        ("sellers/acme.npz", "'acme'.* in both roles"),
    ],
)
def test_invalid_party_id_is_refused_before_state_is_written(
    tmp_path, relative_path, expected_message
):
    market = create_market(tmp_path / "market", ["buyers/acme/train.npz", relative_path])

    with pytest.raises(LatticeError, match=expected_message) as error_info:
        configure_cluster(market, tmp_path / "state", ClusterOptions(replica_count=1))

    assert error_info.value.code == ErrorCode.INVALID_FILE
    assert not (tmp_path / "state").exists()
