"""The rules hear of every link state up to the last lookup, and in whatever order."""

import json
import sys
import tempfile
import time
from pathlib import Path

from audit import history
from audit.load import Load
from audit.record import Entry, Saved
from audit.rules.store import saved_segments_stay
from audit.tests.world import CORE, LEAF, RuleTest, lookup
from audit.workspace import Workspace

SAVED = Saved(LEAF, "up", [f"{CORE}#1"], 0, 300, [0, 1])
LAB = """
import json, sys, time
with open(sys.argv[-1], "w") as history:
    print("time 0", flush=True)
    time.sleep(0.2)
    history.write(json.dumps({"t": time.time_ns(), "type": "end"}) + "\\n")
"""


def state(at: int, number: int, *down: int) -> str:
    line = {"t": at * 10**9, "type": "link_state", "network": CORE, "number": number, "down": down}
    return json.dumps(line) + "\n"


class History(RuleTest):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def read(self, *histories: str) -> list[Entry]:
        paths = [self.folder / str(number) for number in range(len(histories))]
        for path, text in zip(paths, histories, strict=True):
            path.write_text(text)
        return list(history.read(paths, []))

    def test_the_history_outlasts_a_check_up_that_outlasts_the_load(self) -> None:
        lab = self.folder / "tessa"
        lab.write_text(f"#!{sys.executable}{LAB}")
        lab.chmod(0o755)
        load = Load(lab, Workspace(self.folder))
        load.process.wait()
        last_lookup = time.time()
        load.finish()
        last = sorted(self.folder.glob("*.history"))[-1]
        self.assertGreater(json.loads(last.read_text())["t"] / 1e9, last_lookup + 0.2)

    def test_after_the_load_only_its_own_links_being_down_excuses_a_missing_segment(self) -> None:
        def judged(epilogue: str) -> list[Entry]:
            return [SAVED, lookup(110), *self.read(state(1, 1), epilogue)]

        self.holds(saved_segments_stay, *judged(state(109, 2, 1) + state(111, 3)))
        self.breaks(saved_segments_stay, "missing", *judged(""))
        self.breaks(saved_segments_stay, "missing", *judged(state(109, 2, 2)))
        self.breaks(saved_segments_stay, "missing", *judged(state(90, 2, 1) + state(91, 3)))

    def test_a_link_state_counts_although_a_line_has_told_of_its_successor(self) -> None:
        revoked = self.read(state(111, 3) + state(109, 2, 1))
        self.holds(saved_segments_stay, SAVED, lookup(110), *revoked)
        self.breaks(saved_segments_stay, "missing", SAVED, lookup(130), *revoked)
