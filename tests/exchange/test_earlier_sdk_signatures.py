"""The SDK of the previous release reads sold quotes after a replacement of the root key."""

import asyncio

from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRevocation, KeyRing
from lattice_exchange.protocol.signatures import hash_payload, verify_document
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.config import SqliteConfig
from tests.exchange.test_document_verifier import provision_key, sign_receipt


def test_sold_document_verifies_without_a_key_ring_after_a_root_replacement(tmp_path):
    # The SDK of 0.4.0 verifies a quote with the current public key alone.
    former_keys, former_files = provision_key(tmp_path)
    signed = sign_receipt(former_files.load_signer(), "payment")
    root_signer, key_id = former_keys.replace_root_key(), former_keys.root_signer.key_id
    revocation = root_signer.sign_document(KeyRevocation(key_id))
    accepted = AcceptedDocuments([key_id], hash_payload(Receipt, signed.payload))

    async def read_document():
        config = SqliteConfig(str(tmp_path / "store.db"))
        async with connect_store(config, may_create=True) as store:
            signer = NodeSigner(store, provision_key(tmp_path)[1])
            await signer.extend_ring(KeyRing({}, {key_id: revocation}))
            await signer.ring_store.put_accepted_documents(root_signer.sign_document(accepted))
            return (await signer.renew_signatures([signed], Receipt))[0]

    receipt = verify_document(asyncio.run(read_document()), Receipt, root_signer.public_key)

    assert receipt.payment_id == "payment"
