"""A SIGHUP that comes before a daemon has its handler does not end it, and a later one is still caught.

strace sends it with the first call that sets up a handler's pipe or a runtime. Control: it sends SIGCONT.
"""

import re
from pathlib import Path

from harness.clearing import house_and_bank
from harness.process import Process, daemon
from harness.setting import CONTROL, TESSA
from harness.timing import wait
from harness.verdict import judge_faults

CALLS = "socketpair,epoll_create1"


def is_ended(name: str, command: list[object]) -> bool:
    """With -D the process is the daemon itself, and the tracer its grandchild."""
    process, trace = Process(), Path(f"{name}.trace")
    inject = f"inject={CALLS}:signal={'CONT' if CONTROL else 'HUP'}:when=1"
    process.launch(
        "strace",
        "-D",
        "-o",
        trace,
        "-e",
        f"trace={CALLS},rt_sigaction",
        "-e",
        inject,
        *command,
        stderr=Path(f"{name}.log"),
    )

    def has_handler() -> bool:
        return trace.exists() and bool(re.search(r"rt_sigaction\(SIGHUP, \{sa_handler=0x", trace.read_text()))

    wait(f"the {name}'s handler", lambda: has_handler() or not process.is_running())
    wait("the signal", lambda: "--- SIG" in trace.read_text())
    return not process.is_running()


def test_sighup_during_a_start_ends_no_daemon() -> None:
    _, bank, _ = house_and_bank()
    bank.host("teller")
    bank.stop()
    commands = {
        "router": daemon("router-A", "bank-router"),
        "replica": daemon("control-1", "bank-1"),
        "gateway": [TESSA, "gateway", "--listen", "127.0.0.1:0", "--net", "teller"],
    }
    judge_faults([is_ended(name, it) and f"it has ended the {name}" for name, it in commands.items()], "all run on")
