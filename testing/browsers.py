"""Headless Chromium, and HTTP sessions, for the tests of the web console."""

import os
import shutil

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

from lattice_exchange.exchange.console.context import SESSION_COOKIE_NAME
from lattice_exchange.exchange.console.sessions import derive_csrf_token
from lattice_exchange.protocol.network.tls import create_anonymous_context

BROWSER_TIMEOUT_MILLISECONDS = 300_000


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=BROWSER_TIMEOUT_MILLISECONDS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), env=os.environ)


@pytest.fixture
def page(cluster, browser):
    """A browser tab. The test fails if it requests anything outside the console."""
    base_url = cluster.state.api_urls[0]
    context = browser.new_context(base_url=base_url, ignore_https_errors=True)
    context.set_default_timeout(BROWSER_TIMEOUT_MILLISECONDS)
    requested_urls = []
    context.on("request", lambda request: requested_urls.append(request.url))
    yield context.new_page()
    context.close()
    assert [url for url in requested_urls if not url.startswith(f"{base_url}/console")] == []


def sign_in(page, api_key):
    page.goto("/console")
    page.get_by_label("API key").fill(api_key)
    page.get_by_role("button", name="Sign in").click()


def open_http_session(cluster, api_key):
    """Return an HTTP client that is signed in, and sends the Origin of the console."""
    api_url = cluster.state.api_urls[0]
    session = httpx.Client(
        base_url=f"{api_url}/console",
        headers={"Origin": api_url},
        verify=create_anonymous_context(cluster.state.ca_file),
        timeout=300,
    )
    assert session.post("/sign-in", data={"api_key": api_key}).status_code == 303
    return session


def get_csrf_field(session):
    return {"csrf_token": derive_csrf_token(session.cookies[SESSION_COOKIE_NAME])}
