"""In a real browser, the live map and a report's show where traffic goes, and only the map's own page plays a fault.

Control: nothing is cut, and the other site's page is not opened.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.commands import tessa
from harness.lab import ALICE, BOB, NORTH, SOUTH, write_four
from harness.process import Program
from harness.setting import CONTROL, WORK, write
from harness.verdict import held, judge, need

from .browser import address_of, browse, click, lab_up

CUT = f'{{"do": "cut", "link": "{NORTH}#1"}}'
# All that a page can do to a server of another origin whose token it lacks.
FOREIGN = """async ([map, body]) => {
  const post = (more) => fetch(map + "fault", { method: "POST", body, ...more }).catch(() => {});
  await post({ mode: "no-cors", credentials: "include" });
  await post({ headers: { Authorization: "Bearer " } });
  const frame = Object.assign(document.createElement("iframe"), { src: map });
  await new Promise((done) => ((frame.onload = done), document.body.append(frame)));
}"""


class Blank(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<body>")


def test_live_map() -> None:
    from playwright.sync_api import expect

    lab = lab_up()
    with browse() as page:
        page.goto(url := address_of(lab))
        expect(page.locator(".member")).to_have_count(4)
        expect(page.locator("#hops li").first).to_contain_text(f"{ALICE} › {NORTH}")
        click(page, BOB)
        page.get_by_text("Send from here").click()
        expect(page.locator("#hops li span")).to_have_text([f"{BOB} › {NORTH}", f"{NORTH} › {ALICE}"])
        expect(page.locator("#paths li")).to_have_count(4)
        expect(page.locator("#load")).to_contain_text("bit/s")
        if CONTROL:
            held("the map shows the paths")

        site, origin = ThreadingHTTPServer(("127.0.0.1", 0), Blank), url.partition("#")[0]
        threading.Thread(target=site.serve_forever, daemon=True).start()
        other, statuses = page.context.new_page(), []
        other.on("response", lambda it: it.request.method == "POST" and statuses.append(it.status))
        other.goto(f"http://127.0.0.1:{site.server_port}/")
        other.evaluate(FOREIGN, [origin, CUT])
        is_framed = any(it.locator("#map").count() for it in other.frames)
        other.goto(f"{origin}#{'0' * 32}")
        expect(other.locator("#standing")).to_contain_text("Open the whole address")
        other.close()
        played = page.request.get(f"{origin}state", headers={"Authorization": f"Bearer {url.partition('#')[2]}"})
        if played.json()["played"] or is_framed or statuses != [403]:
            judge(True, f"another site got {statuses}, played {played.json()['played']}, {is_framed=}", "")

        page.locator("#hops button").last.click()
        expect(page.locator("#hops li").last).to_contain_text(f"{SOUTH} › {ALICE}")
        expect(page.locator("#log")).to_contain_text("routers say it is down")
        expect(page.locator("#log .moved").first).to_contain_text(SOUTH)
        expect(page.locator(".map path.cut")).to_have_count(1)
        longest, failed = (float(page.inner_text(it).split()[0]) for it in ("#longest", "#failed"))
        # The links of the other path take that long.
        need(longest > 10 and not failed, f"the chart has {longest} ms and {failed} failures across the cut")

        click(page, NORTH)
        page.get_by_text("Kill its replicas").click()
        expect(page.locator(".member.ailing")).to_have_attribute("data-name", NORTH)
        need("dead" in tessa("lab", "status", "--dir", "lab").stdout, "no replica was killed")
        lab.stop("INT")
        expect(page.locator("#standing")).to_have_text("The lab has ended")
    held(f"the traffic moved in {longest} ms")


def test_run_and_its_report() -> None:
    from playwright.sync_api import expect

    flow = f'{{from: "{BOB}", to: "{ALICE}", messages_per_s: 100}}'
    events = "" if CONTROL else f'{{at_s: 1, do: cut, link: "{NORTH}#1"}}'
    scenario = f"{{topology: {write_four()}, duration_s: 4, load: {{flows: [{flow}]}}, events: [{events}]}}"
    run = Program("lab", "run", write("cut.yaml", scenario), "--ui", "--html", "report.html")
    with browse() as page:
        page.goto(address_of(run))
        expect(page.locator("#hops li").last).to_contain_text(BOB)
        need(run.wait() == 0, run.said())
        expect(page.locator(".map path.cut")).to_have_count(0 if CONTROL else 1)

        page.goto((WORK / "report.html").as_uri())
        expect(page.locator(".member")).to_have_count(4)
        click(page, BOB)
        click(page, ALICE)
        expect(page.locator("#route")).to_contain_text(f"{BOB} > {NORTH} > {ALICE}")
        expect(page.locator("#route")).to_contain_text(f"At the end: {BOB} > {NORTH if CONTROL else SOUTH} > {ALICE}")
    held("both maps show the cut")
