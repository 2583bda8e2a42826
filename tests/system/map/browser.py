"""Debian's Chromium, and a lab of four members for it to show."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

from harness.lab import write_four
from harness.process import Program
from harness.timing import wait
from harness.verdict import need


@contextmanager
def browse() -> Iterator:
    """A page, whose scripts must make no error."""
    from playwright.sync_api import expect, sync_playwright

    expect.set_options(timeout=20_000)
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path="/usr/bin/chromium")
        page, errors = browser.new_context().new_page(), []
        page.on("pageerror", errors.append)
        yield page
        need(not errors, f"the page's script failed: {errors}")


def address_of(lab: Program) -> str:
    wait("the map's address", lambda: "http://" in lab.said() or not lab.is_running(), 60)
    found = re.search(r"http://\S+", lab.said())
    need(found, f"no map: {lab.said()}")
    return found[0]


def lab_up() -> Program:
    return Program("lab", "up", write_four(), "--dir", "lab", "--ui")


def click(page, member: str) -> None:
    page.locator(f'.member[data-name="{member}"]').click()
