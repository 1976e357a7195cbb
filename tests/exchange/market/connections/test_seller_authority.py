"""The thief of a node keeps no authority over sellers once `replace-authority` has run."""

from pathlib import Path

import pytest
from websockets.exceptions import InvalidStatus

from lattice_exchange.exchange.market_keys import SELLER_AUTHORITY_NAME, MarketKeys
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.gateway.seller_messages import Join
from lattice_exchange.protocol.network import certificates
from tests.exchange.market.harness import NO_PILOTS, ScriptedSeller, run_with_market


@run_with_market()
async def test_replaced_seller_authority_counts_only_for_sellers_that_have_joined(market):
    stolen = certificates.CertificateAuthority.load_files(
        market.keys.directory / SELLER_AUTHORITY_NAME
    )
    joined, forged = sellers = [
        ScriptedSeller(market, name, NO_PILOTS) for name in ("joined", "forged")
    ]
    market.sellers += sellers
    for seller in sellers:
        node, seller_id = market.nodes[0], seller.seller_id
        admission = await node.directory.admit_party(AdmissionRequest(seller_id, "seller"))
        request = certificates.create_signing_request(Path(seller.tls.key_file))
        if seller is joined:
            await node.credentials.redeem_token(Join(admission.join_token, request))
        pem = stolen.sign_seller_request(request, seller_id, issued_at=node.clock())
        certificates.install_certificate(seller.tls, pem)

    market.keys.replace_authority()
    market.keys = MarketKeys.load_or_create(market.keys.directory)
    await market.start_node()

    await joined.connect_to_gateway(1)
    with pytest.raises(InvalidStatus, match="403"):
        await forged.connect_to_gateway(1)
