"""vp events, top, metrics and web."""
import json
import os
import re
import struct
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

from selenium import webdriver

from harness import VP, Client, ClusterTest, eventually, needs_root, sleepers


def fetch(url, method="GET"):
    """The status and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, method=method), timeout=60) as response:
            return response.status, response.read().decode(errors="replace")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


class BrowserTest(ClusterTest):
    def open_browser(self):
        """Left alone, Selenium and the driver both call "localhost", which a bare Debian tree cannot look up."""
        driver = Client(subprocess.Popen(["chromedriver", "--port=0"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(driver.close)
        port = driver.expect(r"started successfully on port (\d+)\.")[1]
        options = webdriver.ChromeOptions()
        for argument in ("--headless", "--remote-debugging-pipe", "--disable-background-networking", "--no-proxy-server"):
            options.add_argument(argument)
        if os.geteuid() == 0:  # Chromium will not start as root otherwise.
            options.add_argument("--no-sandbox")
        browser = webdriver.Remote(f"http://127.0.0.1:{port}", options=options)
        self.addCleanup(browser.quit)
        return browser


class WatchTest(BrowserTest):
    def setUp(self):
        self.shot = self.job(sleepers(3), node=1)
        self.shot.expect("ready")


class Events(WatchTest):
    nodes = 5

    def test_moves_deaths_and_node_changes_are_told_with_their_causes(self):
        events, job = self.start("events", "--json", node=2), self.shot.job
        child = next(row["pid"] for row in self.cluster.ask("ps", "--job", job) if row["pid"] != job)

        def expect(kind, node, patience=60):
            return json.loads(events.expect(rf'^{{.*"event":"{kind}","node":{node},.*}}$', patience)[0])

        def is_watching():
            self.cluster.must("migrate", child, 3)
            self.cluster.must("migrate", child, 4)
            try:
                return expect("moved", 4, 0.5)
            except AssertionError:
                return None
        self.assertLessEqual({"pid": child, "job": job, "from": 3}.items(), eventually(is_watching, "a move").items())
        self.cluster.admin("kill", 4)
        expect("node_suspect", 4)
        expect("node_down", 4)
        self.assertEqual(expect("lost", 4)["reason"], "killed by node failure")
        self.cluster.admin("restart", 4)
        expect("node_up", 4)
        self.cluster.must("migrate", job, 4)
        self.cluster.must("kill", "--job", job)
        self.assertEqual(expect("leader_ended", 4)["reason"], "killed by signal TERM")


class Top(WatchTest):
    def test_it_shows_jobs_and_nodes_and_quits(self):
        top = self.terminal(VP, "top")
        top.expect("4 up")
        top.expect(rf"{self.shot.job}\D.*\b4\b.*running")
        top.type("n")
        top.expect("MACHINE")
        top.type("q")
        self.assertEqual(top.status(), 0)

    def test_it_needs_a_terminal(self):
        self.assertRan(self.cluster.vp("top"), 2, stderr="needs a terminal")


class Metrics(WatchTest):
    def test_one_address_serves_every_node(self):
        status, text = fetch(self.start("metrics", "--port", 0).line())
        self.assertEqual(status, 200)
        self.assertIn('vproc_nodes{state="up"} 4\n', text)
        self.assertIn(f'vproc_job_processes{{job_id="{self.shot.job}"}} 4\n', text)
        self.assertEqual(re.findall(r'^vproc_node_pieces_sent_total{node="(\d)",machine=".+"} [1-9]', text, re.M), list("1234"))

    def test_promtool_accepts_them(self):
        self.assertRan(subprocess.run(["promtool", "check", "metrics"], input=self.cluster.must("metrics"),
                                      capture_output=True, text=True), 0)


class Web(WatchTest):
    def setUp(self):
        super().setUp()
        self.address = self.start("web").line()

    def test_nothing_is_shown_or_done_without_the_token(self):
        site, token = self.address.split("/?token=")
        self.assertRegex(site, r"^http://127\.0\.0\.1:\d+$")
        kill = f"{site}/signal?job={self.shot.job}&signal=KILL"
        for url, method in ((f"{site}/?", "GET"), (f"{site}/farm?", "GET"), (kill, "POST")):
            for wrong in ("", token[:-1], "0" * len(token)):
                self.assertEqual(fetch(f"{url}&token={wrong}", method)[0], 401)
        self.assertEqual(fetch(f"{kill}&token={token}")[0], 404)
        self.assertEqual(json.loads(fetch(f"{site}/farm?token={token}")[1])["jobs"][0]["processes"], 4)
        self.assertEqual(fetch(f"{kill}&token={token}", "POST")[0], 200)
        self.assertEqual(self.shot.status(), 137)

    def test_the_processes_lost_with_a_node_take_one_line_for_each_job(self):
        job = self.job("for i in 1 2 3; do { migrate 4; echo there; exec sleep 1000; } & done; wait; echo ended", node=1)
        job.expect("(there\n){3}")
        self.cluster.admin("restart", 4)
        wanted = f"3 processes of job {job.job} were killed by the failure of node 4"
        eventually(lambda: wanted in fetch(self.address.replace("/?", "/farm?"))[1], wanted)

    def test_the_page_shows_progress_failures_and_the_log_and_filters(self):
        script = "echo '<b>first' line; need true; need sh -c 'exit 3'; exit 0"
        job = int(self.cluster.must("run", "--detach", "--name", "sh010", "-c", script))
        self.cluster.must("wait", job)
        browser = self.open_browser()
        browser.get(self.address)

        def text():
            return browser.execute_script("return document.getElementById('jobs').innerText")
        eventually(lambda: "exited 0, 1 failed" in text() and "1 of 2" in text() and str(self.shot.job) in text(), "the jobs")
        browser.find_element("id", "filter").send_keys("SH010")
        eventually(lambda: str(self.shot.job) not in text(), "the filter")
        browser.execute_script("document.querySelector('#jobs button').click()")
        eventually(lambda: "sh -c exit 3: exited 3 on" in text() and "\n<b>first line" in text(), "the details")

    def test_the_page_stops_continues_drains_and_kills(self):
        browser = self.open_browser()
        hostile = self.job("echo '<img src=x onerror=\"document.title=1\">'; sleep 1000")
        browser.get(self.address)
        browser.execute_script("confirm = () => true")

        def click(path):  # In one step, since the page is redrawn every second.
            script = """const found = document.evaluate(arguments[0], document, null, 9).singleNodeValue;
                        return found && (found.click(), true);"""
            eventually(lambda: browser.execute_script(script, path), path)

        def await_text(text):
            eventually(lambda: text in browser.execute_script("return document.body.innerText"), text)

        row = f"//tr[@class='job'][contains(td[1], '{self.shot.job}')]"
        click(f"{row}//button[1]")
        await_text("4 sleeping")
        click(f"{row}//button[.='Stop']")
        await_text("4 stopped")
        self.assertEqual(self.cluster.states(self.shot.job), {"stopped"})
        click(f"{row}//button[.='Continue']")
        await_text("4 sleeping")
        click("//*[@id='map']/button[1]")
        click("//button[.='Drain']")
        await_text("Safe to stop")
        await_text("moved from node 1")
        click("//button[.='Undrain']")
        self.cluster.await_all_up()
        click(f"{row}//button[.='Kill']")
        self.assertEqual(self.shot.status(), 137)
        await_text("killed by signal KILL")
        await_text(str(hostile.job))
        self.assertEqual(browser.title, "vproc")


class Wrangling(BrowserTest):
    nodes, up_options = 4, ("--cores", "2", "--memory", "2G")
    shot = """for i in 1 2 3; do need --name cache.$i false; done
        render() { echo "<i>frame $1, attempt $VP_ATTEMPT"; [ $1 -le 40 ] || exec /bin/sleep 1000; }
        for f in $(seq 20000); do need --retry 1 --name "sh010 <b>$f." --log $f.log render $f & done; wait"""

    def test_the_page_shows_and_steers_a_job_of_20000_frames(self):
        """With $SCREENSHOT, it leaves a picture there."""
        self.cluster.must("drain", 4, "--reason", "a bad fan")
        job = self.job(self.shot, "--name", "sh010", node=1).job
        browser = self.open_browser()
        browser.set_window_size(1500, 1500)
        browser.get(self.start("web").line())
        browser.execute_script("confirm = () => true")

        def click(label):
            script = "const found = [...document.querySelectorAll('#jobs button')].find(each => each.innerText.endsWith(arguments[0]));"
            eventually(lambda: browser.execute_script(script + "return found && (found.click(), true)", label), label)

        def await_text(pattern):
            eventually(lambda: re.search(pattern, browser.execute_script("return document.body.innerText")), pattern)

        def enter(selector, text):
            field = browser.find_element("css selector", f"#jobs input[{selector}]")
            field.clear()
            field.send_keys(text + "\n")

        click(str(job))
        await_text(r"19,9\d\d queued\s*\d running\s*40 done\s*3 failed[\s\S]*1 to 20 of 20,003")
        click("Next")
        await_text("21 to 40 of 20,003")
        eventually(lambda: browser.execute_script("return document.querySelector('#map .closed')?.title.includes('a bad fan')"), "the mark")
        click(" running")
        await_text(r"1 to \d of \d\b")
        click("Log")
        await_text(r"<i>frame \d+, attempt 1")
        if "SCREENSHOT" in os.environ:
            browser.save_screenshot(os.environ["SCREENSHOT"])
        click(" running")
        enter("type=search", "<B>41.")
        await_text(r"1 to 1 of 1\b")
        click("Requeue")
        attempts = r"sh010 <b>41\.\s+\d+\s+1\s+evicted[\s\S]*sh010 <b>41\.\s+\d+\s+2\s+"
        await_text(attempts + "(queued|running)")
        # Its core may have gone to another frame before it was queued again, so a second is freed.
        other = next(row for row in self.cluster.ask("frames", job, "--state", "running") if row["attempt"] == 1)
        self.cluster.must("kill", other["pid"])
        await_text(attempts + "running")

        enter("name=priority", "101")
        await_text("from -100 to 100")
        for name, text in (("priority", "-5"), ("cores", "3"), ("memory", "1.5G")):
            enter(f"name={name}", text)

        def settings():
            return [self.cluster.job(job)[key] for key in ("priority", "cores_limit", "memory_limit")]
        eventually(lambda: settings() == [-5, 3, 3 << 29], "the settings")
        await_text("on 3 cores at most")
        metrics = self.cluster.must("metrics")
        for line in (f'job_priority{{job_id="{job}"}} -5', f'job_cores_limit{{job_id="{job}"}} 3', 'account_weight{account="default"} 1'):
            self.assertIn(f"vproc_{line}\n", metrics)
        enter("name=cores", "")
        eventually(lambda: settings()[1] is None, "the limit to be lifted")


class ShotGrid(BrowserTest):
    nodes, up_options = 3, ("--cores", "4", "--memory", "2G")

    def setUp(self):
        """With $SCREENSHOT, each test leaves a picture there, and with $PICTURE the frames are copies of that."""
        header = b"BM" + struct.pack("<IIIIiiHH24x", 62, 0, 54, 40, 2, 1, 1, 24)
        picture = Path(os.environ["PICTURE"]).read_bytes() if "PICTURE" in os.environ else header + bytes(8)
        (self.cluster.files / "picture.bmp").write_bytes(picture)
        self.address = self.start("web").line()

    def open(self, job):
        self.browser = self.open_browser()
        self.browser.set_window_size(1400, 1250)
        self.browser.get(self.address)
        self.browser.execute_script("confirm = () => true")
        self.click(f"//tr[contains(td[1], '{job}')]//button")

    def click(self, path):
        script = "const found = document.evaluate(arguments[0], document, null, 9).singleNodeValue; return found && (found.click(), true)"
        eventually(lambda: self.browser.execute_script(script, path), path)

    def await_text(self, selector, pattern):
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        eventually(lambda: re.search(pattern, self.browser.execute_script(script, selector)), pattern)

    def cells(self, state):
        return self.browser.execute_script(f"return [...document.querySelectorAll('.cells .state-{state}')].map(cell => cell.title)")

    def shoot(self, name):
        if "SCREENSHOT" in os.environ:
            self.browser.save_screenshot(f"{os.environ['SCREENSHOT']}-{name}.png")

    def test_each_frame_is_shown_once_with_its_log_and_picture(self):
        frame = "echo '<i>frame {}'; case {} in 57) exit 3 ;; 1[5-9]? | 2??) exec sleep 1000 ;; esac; cp picture.bmp out/{04}.bmp"
        job = self.cluster.must("run", "--detach", "--name", "sh010", "need", "--each", "1-240", "--name", "beauty", "--retry", 1,
                                "-o", "out/{04}.bmp", "--log", "logs/{04}.log", "sh", "-c", frame).strip()
        self.addCleanup(self.cluster.must, "kill", "--job", job)
        self.open(job)
        counts = r"240 frames\s+79 queued\s+12 running\s+148 done\s+1 failed\s+ETA"
        self.await_text(".legend", counts)
        self.assertEqual(self.cells("failed"), ["beauty.57"])

        self.cluster.must("requeue", self.cluster.ask("frames", job, "--state", "running")[0]["pid"])
        self.await_text("#jobs", r"1 failed\s*1 evicted")
        self.await_text(".legend", counts)
        self.await_text("#jobs", "148 of 240, 1 failed")

        self.click("//*[@title='beauty.57']")
        self.await_text(".need", r"beauty.57: failed\s+Attempt 1 on \S+: exited 3[\s\S]*<i>frame 57")
        self.click("//*[@title='beauty.12']")
        self.await_text(".need", r"beauty.12: done[\s\S]*out/0012.bmp[\s\S]*<i>frame 12")
        eventually(lambda: self.browser.execute_script("return document.querySelector('.need img')?.naturalWidth"), "the picture")
        self.shoot("240")

    def test_a_held_frame_is_requeued_or_skipped(self):
        job = self.job("need --each 1-3 --name beauty --hold sh -c '[ {} = 1 -o -e mended{} ]'")
        self.open(job.job)
        self.await_text(".legend", r"2 held\s+1 done")
        (self.cluster.files / "mended2").touch()
        for frame, verb, state in ((2, "Requeue", "done"), (3, "Skip", "skipped")):
            self.click(f"//*[@title='beauty.{frame}']")
            self.await_text(".need", f"beauty.{frame}: held")
            self.click(f"//*[@class='need']//button[.='{verb}']")
            self.await_text(".need", f"beauty.{frame}: {state}")
        self.assertEqual(job.status(), 0)

    def test_20000_frames_are_shown(self):
        job = self.job("need --name sim true; need --each 1-20000 --name beauty sh -c '[ {} -le 500 ] || exec sleep 1000'").job
        self.open(job)
        self.await_text(".legend", r"20,001 frames\s+19,488 queued\s+12 running\s+501 done")
        self.assertEqual(len(self.cells("queued")), 19488)
        self.click("//*[@title='beauty.20000']")
        self.await_text(".need", "beauty.20000: queued")
        self.shoot("20000")

    @needs_root
    def test_no_file_is_shown_that_the_jobs_user_cannot_have_written(self):
        folder, artist = self.cluster.files / "theirs", 61234
        folder.mkdir()
        os.chown(folder, artist, artist)
        job = self.cluster.must("run", "--detach", "--output", "theirs/out", "-c",
                                "cd theirs; need --each 1-2 --name f -o {}.bmp --log {}.log cp ../picture.bmp {}.bmp", user=artist).strip()
        self.cluster.must("wait", job)
        secret = self.cluster.files / "secret"
        secret.write_text("root's own")
        secret.chmod(0o600)
        for name in ("2.bmp", "2.log"):
            (folder / name).unlink()
            (folder / name).symlink_to(secret)
        for page, key, status, text in (("picture", "f.1", 200, "^BM"), ("picture", "f.2", 409, "no file that the job can have written"),
                                        ("need", "f.2", 200, "no file that the job can have written"), ("picture", secret, 404, "no such frame")):
            answer = fetch(self.address.replace("/?", f"/{page}?job={job}&key={key}&"))
            self.assertEqual(answer[0], status)
            self.assertRegex(answer[1], text)
