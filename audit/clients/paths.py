"""Listings by `tessa paths`."""

import json
import random
import subprocess
import time
from datetime import datetime

from audit.clients.base import Bench
from audit.record import Listing, OfferedPath


def list_paths(bench: Bench, rng: random.Random) -> None:
    while not bench.stop.wait(0.3):
        source, destination = rng.sample(bench.topology.networks, 2)
        via = rng.choice(bench.topology.cores) if rng.random() < 0.2 else None
        policy = _policy_via(bench, source, via) if via else bench.policy(source)
        arguments = ["paths", destination, "--json", *policy]
        start = time.time()
        output, errors = bench.spawn(source, *arguments, errors=subprocess.PIPE).communicate()
        paths = [
            OfferedPath(
                [hop["isd_as"] for hop in path["hops"]],
                [f"{hop['isd_as']}#{hop['egress']}" for hop in path["hops"][:-1]],
                path["raw"],
                datetime.fromisoformat(path["expiry"]).timestamp(),
            )
            for path in (json.loads(output)["paths"] if output else [])
        ]
        listing = Listing(source, destination, start, time.time(), paths, errors[:200], via)
        bench.recorder.add(listing)


def _policy_via(bench: Bench, source: str, via: str) -> list[str]:
    file = bench.folder / "policy-via.json"
    file.write_text(json.dumps({"acl": bench.topology.acl(source), "sequence": f"0* {via} 0*"}))
    return ["--policy", str(file)]
