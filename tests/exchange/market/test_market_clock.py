"""Every stored or signed time is the store's, although the node's own clock is days off."""

import time
from email.utils import parsedate_to_datetime
from pathlib import Path
from types import SimpleNamespace

import pytest
from cryptography import x509

from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.api_quotes import QuoteRequest, ValuationJobRequest
from lattice_exchange.protocol.gateway.seller_messages import IssuedCertificate, RenewCertificate
from lattice_exchange.protocol.network import certificates
from lattice_exchange.store import sqlite
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until

configure_market = purchase_harness.configure_market
read_true_time = time.time


@pytest.fixture(autouse=True, params=[-2 * 86_400, 2 * 86_400], ids=["behind", "ahead"])
def skew_local_clock(request, monkeypatch):
    """The store's host and the machine that provisions the certificates keep the true time."""
    monkeypatch.setattr(certificates, "time", SimpleNamespace(time=read_true_time), raising=False)
    monkeypatch.setattr(sqlite, "_read_host_time", read_true_time, raising=False)
    monkeypatch.setattr(time, "time", lambda: read_true_time() + request.param)


@run_with_market()
async def test_records_have_the_market_time_and_last_their_lifetimes(market, monkeypatch):
    (seller,), node = await purchase_harness.add_sellers(market, 1), market.nodes[0]
    admission = await node.directory.admit_party(AdmissionRequest("other", "buyer"))
    task = await market.buyer.create_task()
    quote = await market.buyer.request_quote(task, seller.seller_id)
    quote_request = QuoteRequest(task.task_id, [seller.seller_id])
    job_request = ValuationJobRequest(idempotency_key="key", quote=quote_request)
    job_id = (await node.valuation_jobs.submit_job(BUYER_ID, job_request)).job_id

    async def find_finished_job():
        job = await node.valuation_jobs.get_job(BUYER_ID, job_id)
        return job.status != "pending" and job

    job = await wait_until(find_finished_job)
    with monkeypatch.context() as patch:  # Only the sweep resumes this payment.
        patch.setattr(node.payments, "start_settlement", lambda _: None)
        payment = await market.buyer.hold_payment(quote)
    payment = await market.wait_for_payment(payment)
    await node.store.purge_expired(await node.store.read_purge_time())

    assert payment.status == "settled"
    times = [
        admission.party.admitted_at,
        quote.issued_at,
        *(x.created_at for x in (task, job, payment)),
    ]
    assert times == pytest.approx([read_true_time()] * len(times), abs=3_600)
    assert await node.valuation_jobs.get_job(BUYER_ID, job_id) == job
    assert len((await node.quotes.list_quotes(BUYER_ID, None, 10)).items) == 2
    await node.store.purge_expired(read_true_time() + 2 * 3_600 + 1)
    assert len((await node.quotes.list_quotes(BUYER_ID, None, 10)).items) == 1


@run_with_market()
async def test_seller_renews_its_certificate_by_the_market_time(market):
    seller = await market.add_seller()
    request = RenewCertificate(certificates.create_signing_request(Path(seller.tls.key_file)))

    issued = await seller.send_request(request, IssuedCertificate)

    expires_at = x509.load_pem_x509_certificate(issued.certificate.encode()).not_valid_after_utc
    response_time = parsedate_to_datetime(seller.connection.response.headers["Date"])
    times = [(expires_at - certificates.SELLER_LIFETIME).timestamp(), response_time.timestamp()]
    assert times == pytest.approx([read_true_time()] * 2, abs=3_600)
