"""The console in headless Chromium."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager

from playwright.sync_api import Browser, Page, sync_playwright

from lattice_exchange.simulation.cluster import LocalCluster

_TIMEOUT_MILLISECONDS = 600_000


@contextmanager
def launch_browser() -> Iterator[Browser]:
    """Start the system's Chromium, or else Playwright's."""
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


def open_console(browser: Browser, cluster: LocalCluster, api_key: str, **page_options) -> Page:
    """Return a new tab that is signed in with `api_key`."""
    api_url = cluster.state.api_urls[0]
    page = browser.new_page(base_url=api_url, ignore_https_errors=True, **page_options)
    page.set_default_timeout(_TIMEOUT_MILLISECONDS)
    page.goto("/console")
    page.get_by_label("API key").fill(api_key)
    page.get_by_role("button", name="Sign in").click()
    return page
