"""A request that uses no newer option is one that release 0.1.0 accepts, and names the same."""

import json

from lattice_exchange import ModelSpec
from lattice_exchange.client.buyer import _build_quote_request
from lattice_exchange.client.network.messages import encode_request
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest

# Computed by release 0.1.0.
FIRST_RELEASE_TASK_ID = "task_399e8a8cc5ef0849a4eea448e21774c1"


def derive_id(**model_options):
    rows = encode_dataset([[0, 1], [2, 3]], ["a", "b"])
    request = TaskRequest(rows, rows, ModelSpec(kind="mlp", **model_options), "auroc")
    return encode_request(api_routes.CREATE_TASK, request, {}, {}).task_id


def test_task_keeps_its_id_unless_it_sets_a_newer_option():
    assert derive_id() == FIRST_RELEASE_TASK_ID
    assert derive_id(class_weight="balanced") != FIRST_RELEASE_TASK_ID


def test_quote_request_omits_a_newer_option_that_is_not_set():
    body = _build_quote_request("task_1", ["s1"], None, None, False, ())

    request = encode_request(api_routes.CREATE_QUOTE, body, {}, {})

    fields = json.loads(request.content)
    assert fields["seller_ids"] == ["s1"]
    assert "budget_cents" not in fields
