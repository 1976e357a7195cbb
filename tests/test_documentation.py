"""Every link, test name and module that the documentation cites exists."""

import re

import pytest

from testing.guides import REPOSITORY_DIRECTORY

PAGE_PATTERNS = ("*.md", "docs/**/*.md", "testing/*/*.md")
PAGES = sorted(page for pattern in PAGE_PATTERNS for page in REPOSITORY_DIRECTORY.glob(pattern))
parametrize_by_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(page):
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())


def is_link_valid(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def is_path_valid(path):
    return any(REPOSITORY_DIRECTORY.glob(path.rstrip("./")))


@pytest.fixture(scope="module")
def existing_test_names():
    paths = list(REPOSITORY_DIRECTORY.glob("tests/**/test_*.py"))
    functions = (re.findall(r"def (test_\w+)", path.read_text()) for path in paths)
    return {path.stem for path in paths}.union(*functions)


@parametrize_by_page
def test_relative_links_resolve(page):
    assert [link for link in list_links(page) if not is_link_valid(page, link)] == []


def test_index_links_to_every_page():
    index = REPOSITORY_DIRECTORY / "docs" / "README.md"
    linked_pages = {index.parent / link for link in list_links(index)}

    assert set(index.parent.rglob("*.md")) - linked_pages == {index}


@parametrize_by_page
def test_cited_tests_exist(page, existing_test_names):
    assert set(re.findall(r"\btest_\w+", page.read_text())) - existing_test_names == set()


@parametrize_by_page
def test_cited_files_and_benchmarks_exist(page):
    text = page.read_text()
    paths = re.findall(r"`((?:benchmarks|docs|journal|scripts|src|tests)/[\w./*-]+)", text)
    modules = re.findall(r"python -m (benchmarks[\w.]*\w)", text)
    paths += [module.replace(".", "/") + "*" for module in modules]

    assert [path for path in paths if not is_path_valid(path)] == []


def test_steps_after_a_theft_cover_every_store():
    page = REPOSITORY_DIRECTORY / "docs/operating/keys.md"
    steps = page.read_text().partition("## After the theft of a node")[2]

    assert all(text in steps for text in ("`store/`", "the archiver"))
