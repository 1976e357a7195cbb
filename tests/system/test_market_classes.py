"""A local cluster's classes come from all tables of its market directory."""

import numpy as np

from testing.clusters import create_buyer_task, create_test_cluster, get_seller_status


def replace_labels(path, old_label, new_label):
    with np.load(path) as arrays:
        features, labels = arrays["features"], arrays["labels"]
    np.savez(path, features=features, labels=np.where(labels == old_label, new_label, labels))


def relabel_first_rows(path, row_count, label):
    with np.load(path) as arrays:
        features, labels = arrays["features"], arrays["labels"]
    labels[:row_count] = label
    np.savez(path, features=features, labels=labels)


def test_class_that_the_reference_set_lacks_is_sold(tmp_path):
    cluster = create_test_cluster(tmp_path, seller_count=3)
    market = cluster.market
    with np.load(market.reference_path) as arrays:
        class_count = arrays["labels"].max() + 1
    replace_labels(market.reference_path, class_count - 1, 0)
    relabel_first_rows(market.get_seller_path("s0001"), 5, -1)
    relabel_first_rows(market.get_buyer_path("b0001", "train"), 5, -1)
    relabel_first_rows(market.get_seller_path("s0002"), 5, 77)

    with cluster, cluster.create_client("b0000") as client:
        assert list(client.get_schema().class_names) == list(map(str, range(class_count)))
        states = [get_seller_status(cluster, x).state for x in market.list_seller_ids()]
        assert states == ["listed", "rejected", "rejected"]
        quote = client.request_quote(create_buyer_task(cluster, client), seller_ids=["s0000"])
        assert quote.predicted_gain > 0
        assert client.wait_for_delivery(client.settle_quote(quote)).realized_gain > 0
