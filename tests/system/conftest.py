"""Has pytest play each test in namespaces of its own, and report its verdict."""

import pytest

from harness.isolation import may_make_namespaces, play
from harness.proxies import find
from harness.setting import BIN, RELEASES
from harness.verdict import Fault, Unsure, Worse

FLAGS = {
    "--control": "leave out each test's trigger, so that all must pass, also those of known issues",
    "--full": "play the tests that have a full size at that size, which takes minutes",
    "--strain": "make each of the product's syncs 50 ms slower, to show that a timed test has a margin",
}


def pytest_addoption(parser: pytest.Parser) -> None:
    for flag, meaning in FLAGS.items():
        parser.addoption(flag, action="store_true", help=meaning)


def pytest_configure(config: pytest.Config) -> None:
    if not (BIN / "tessa").exists():
        raise pytest.UsageError(f"{BIN} has no tessa: run tests/system/prepare, or set TESSA_BIN to what it filled")
    if config.getoption("--control"):
        config.option.runxfail = True


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if mark := metafunc.definition.get_closest_marker("upgrade"):
        metafunc.fixturenames.append("release")
        metafunc.parametrize("release", mark.args or RELEASES)


def release_of(item: pytest.Item) -> str:
    return str(item.callspec.params.get("release", "")) if hasattr(item, "callspec") else ""


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda it: not it.get_closest_marker("long"))


def pytest_runtest_setup(item: pytest.Item) -> None:
    if not may_make_namespaces():
        pytest.skip("it needs the right to make namespaces")
    if item.get_closest_marker("full_only") and not item.config.getoption("--full"):
        pytest.skip("it runs only with --full")
    if item.get_closest_marker("proxies") and not (find("nginx") and find("haproxy")):
        pytest.skip("it needs nginx and HAProxy, which tests/system/prepare unpacks")
    if (release := release_of(item)) and not (BIN / f"tessa-{release}").exists():
        pytest.skip(f"NO UPGRADE IS TESTED, since {BIN} lacks {release}: see what tests/system/prepare says")


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    if pyfuncitem.get_closest_marker("in_process"):
        return None
    flags = [it for it in FLAGS if pyfuncitem.config.getoption(it)]
    has_large_buffers = bool(pyfuncitem.get_closest_marker("large_buffers"))
    ending = play(
        pyfuncitem.function.__module__, pyfuncitem.originalname, flags, has_large_buffers, release_of(pyfuncitem)
    )
    print(ending.output)
    pyfuncitem.user_properties.append(("verdict", f"{ending.verdict}: {ending.words}"))
    pyfuncitem.user_properties.append(("cpu_seconds", ending.cpu_seconds))
    if ending.verdict != "HELD":
        raise {"FAULT": Fault, "WORSE": Worse}.get(ending.verdict, Unsure)(ending.words)
    return True


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    """A verdict's words have what the test measured, which shows how near a limit came."""
    terminalreporter.section("verdicts")
    for outcome in "passed", "xpassed", "xfailed", "failed":
        for report in sorted(terminalreporter.getreports(outcome), key=lambda it: it.nodeid):
            if told := dict(report.user_properties):
                cost = f"{report.duration:.0f} s, {told['cpu_seconds']:.0f} s of CPU"
                terminalreporter.line(f"{outcome:7} {report.fspath} ({cost}) {told['verdict']}")
