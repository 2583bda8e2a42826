"""`tessa lab run --machines` reaches three machines by ssh, and leaves nothing on them however it ends.

The machines are three loopback addresses of one real sshd, whose shell prints a greeting.
Control: no machine is stalled or lost.
"""

import json
import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest

from harness.commands import run, shell
from harness.process import Process
from harness.setting import BIN, CONTROL, TESSA_AS_ROOT, WORK
from harness.timing import comes_true, wait
from harness.verdict import judge_faults

SERVER = BIN / "sshd"
SSHD = shutil.which("sshd", path=f"{SERVER}/usr/sbin:/usr/sbin")
MACHINES = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
SCENARIO = "{topology: six.topo, duration_s: 5, load: {messages_per_s: 200, peers_per_endpoint: 4}}"

pytestmark = [pytest.mark.long, pytest.mark.skipif(not (SSHD and shutil.which("ssh")), reason="OpenSSH is missing")]


class Fleet:
    def __init__(self, names: list[str] = MACHINES) -> None:
        self.theirs, self.ours, self.said = WORK / "theirs", WORK / "ours", WORK / "said"
        self.theirs.mkdir()
        self.ours.mkdir()
        self.serve_ssh()
        Path("six.topo").write_text(run(TESSA_AS_ROOT, *"lab topology --networks 6 --domains 2 --neighbours 3".split()))
        Path("s.yaml").write_text(SCENARIO)
        Path("machines").write_text("".join(f"root@{name} cores=2\n" for name in names))
        self.command = Process()
        words = "lab run s.yaml --machines machines --ssh-config ssh_config --report report.json".split()
        env = os.environ | {"TMPDIR": str(self.ours)}
        # A plain user could not read the key.
        self.command.launch(TESSA_AS_ROOT, *words, stdout=self.said, stderr=self.said, env=env)

    def serve_ssh(self) -> None:
        for key in "host", "user":
            run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key)
        # These mounts last only as long as the test's namespace.
        Path("passwd").write_text(f"root::0:0::{WORK}:/bin/bash\nsshd:*:100:65534::/run/sshd:/bin/false\n")
        Path(".bashrc").write_text("echo Welcome; printf Hello >&2\n")
        shell("mount --bind passwd /etc/passwd && mount -t tmpfs none /run && mkdir /run/sshd")
        listen = "".join(f"ListenAddress {name}\n" for name in MACHINES)
        Path("sshd_config").write_text(
            f"{listen}HostKey {WORK}/host\nAuthorizedKeysFile {WORK}/user.pub\nStrictModes no\nPidFile none\n"
            f"SetEnv TMPDIR={self.theirs}\n"
        )
        Path("known").write_text(f"* {Path('host.pub').read_text()}")
        Path("ssh_config").write_text(f"IdentityFile {WORK}/user\nUserKnownHostsFile {WORK}/known\n")
        libraries = ":".join(str(it) for it in SERVER.glob("usr/lib/*-linux-gnu"))
        log = WORK / "sshd.log"
        Process().launch(SSHD, "-De", "-f", WORK / "sshd_config", stderr=log, env={"LD_LIBRARY_PATH": libraries})
        wait("sshd listens", lambda: log.read_text().count("listening") == len(MACHINES))

    def await_load(self) -> None:
        wait("the load begins", lambda: "time 0" in self.said.read_text() or not self.command.is_running(), 120)

    def processes(self, word: str = "") -> list[int]:
        """Those that run in a machine's folder, and have `word` in their command."""
        found = []
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if str(self.theirs) in str((folder / "exe").readlink()) and word in (folder / "cmdline").read_text():
                    found.append(int(folder.name))
        return found

    def leftovers(self) -> str:
        def left() -> list[object]:
            return [*self.processes(), *self.theirs.iterdir(), *self.ours.iterdir()]

        return "" if comes_true(20, lambda: not left()) else f"left behind: {left()}"

    def end(self) -> tuple[int, str]:
        return self.command.wait(120), self.said.read_text()


def test_a_run_gives_one_report_whose_witness_names_a_stalled_machine() -> None:
    fleet = Fleet()
    fleet.await_load()
    time.sleep(1)
    for pid in [] if CONTROL else fleet.processes(f"--machine={MACHINES[1]}"):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.4)
        os.kill(pid, signal.SIGCONT)
    code, said = fleet.end()
    if code not in (0, 1):
        judge_faults(f"exit {code}: {said}", "")
    report = json.loads(Path("report.json").read_text())
    messages, seen = report["messages"], report["fleet"]
    stalled = seen["machines"][1]
    faults = [
        "missing" in report and "a part is missing",
        not 0 < messages["offered"] == messages["delivered"] and f"not all arrived: {messages}",
        seen["end"]["offered"] + seen["others"]["offered"] != messages["offered"] and f"flows are left out: {seen}",
        not CONTROL and not (stalled["harmed_at_s"] and stalled["longest_stall_ms"] >= 350) and f"no stall: {seen}",
        any(it["round_trip_ms"] is None for it in seen["machines"]) and f"no echo: {seen}",
        fleet.leftovers(),
    ]
    judge_faults(faults, said)


def test_a_machine_that_is_lost_under_load_is_named_and_the_rest_are_reported() -> None:
    fleet = Fleet()
    fleet.await_load()
    for pid in [] if CONTROL else fleet.processes(f"--machine={MACHINES[2]}"):
        os.kill(pid, signal.SIGKILL)
    code, said = fleet.end()
    is_named = code == 1 and f"MISSING   no part from {MACHINES[2]}\n" in said
    judge_faults([not CONTROL and not is_named and f"exit {code}: {said}", fleet.leftovers()], said)


def test_ctrl_c_under_load_leaves_nothing() -> None:
    fleet = Fleet()
    fleet.await_load()
    running = len(fleet.processes())
    fleet.command.stop("INT")
    # The load and the time after it would last 15 s.
    has_stopped = comes_true(8, lambda: not fleet.processes())
    faults = [running < 20 and f"only {running} ran", not has_stopped and "the machines ran on", fleet.leftovers()]
    judge_faults(faults, f"{running} processes were stopped")


def test_a_machine_that_cannot_be_reached_is_named_and_nothing_starts() -> None:
    fleet = Fleet([*MACHINES, "127.0.0.5"])
    code, said = fleet.end()
    is_named = code == 2 and "did not start on 127.0.0.5" in said and "Connection refused" in said
    judge_faults([not is_named and f"exit {code}: {said}", "routers" in said and "it began", fleet.leftovers()], said)
