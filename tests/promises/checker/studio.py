"""An ordinary studio's shot, with everything at once: kept, parked and held frames, edits, resumes, and a second user's job after it."""
import os
import subprocess
import tempfile
import time
from pathlib import Path

from .farm import ARTIST, GRADER, STRANGER
from .record import Call, now
from .world import CALM_SECONDS, Job

BRUSHES = 3  # A count, which beauty frames hold and a rush job takes from them.
SHOT_SECONDS = 30 + 60 + 20  # For which a kept frame may await a machine, wait for the caches, and run.
LAYERS = {"sim": (2, 24), "beauty": (6, 8), "burst": (3, 8), "grade": (6, 2)}  # Their frames and rows, as in studio.sh and grade.sh.


class Shot:
    """Its folder is on the mount that caches and is fenced. With a tag, it has a layer for rented machines."""

    def __init__(self, world, draw, tag=None):
        self.world, self.draw, self.tag, self.is_renting = world, draw, tag, bool(tag)
        self.folder = Path(f"/run/server/fenced/studio{next(Call.numbers)}")
        self.folder.mkdir()
        self.folder.chmod(0o777)
        self.pictures = {f"{layer}{frame + 1}": layer for layer, (frames, _) in LAYERS.items() for frame in range(frames) if tag or layer != "burst"}
        for picture in self.pictures:
            self.save(picture)

    def save(self, picture):
        """Each version of a scene has the same size."""
        (self.folder / f"{picture}.scene").write_text(f"{self.draw.getrandbits(32):08x}\n")

    def log_of(self, picture):
        path = self.folder / "logs" / picture
        return path.read_text(errors="replace") if path.exists() else ""

    def render_cleanly(self):
        """The same renderer on today's scenes, with no farm."""
        with tempfile.TemporaryDirectory() as clean:
            steps = [f"sh /mnt/jobs/tracer {picture.replace('grade', 'beauty') if layer == 'grade' else self.folder / f'{picture}.scene'} "
                     f"{picture} {LAYERS[layer][1]}" for picture, layer in self.pictures.items()]
            subprocess.run(["sh", "-ec", "\n".join(steps)], cwd=clean, env=os.environ | {"PAUSE": "0", "VP_CORES": "1", "WORK": clean},
                           stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=True)
            return {picture: Path(clean, picture).read_text() for picture in self.pictures}

    def compare(self, when, edited=()):
        found = {picture: self.folder / picture for picture in self.pictures if (self.folder / picture).exists()}
        self.job.note("compared", when=when, edited=edited, clean=self.render_cleanly(),
                      found={picture: path.read_text(errors="replace") for picture, path in found.items()},
                      owners={picture: path.stat().st_uid for picture, path in found.items()})

    def submit(self, script, user, *arguments, options=(), **facts):
        place = f"/mnt/fenced/{self.folder.name}"
        job = Job(self.world, self.draw, script, place, *arguments, user=user, movable=None,
                  options=["--retry", 20, "--detach", "--output", f"{place}/{script}.out", *options], **facts)
        job.user = user
        if self.world.patiently(job, job.ended, 5, "its ID") and job.status == 0 and job.lines:
            job.begun(int(job.lines[0]))
        return job

    def ask(self, job, *words, **facts):
        return self.world.ask(self.draw, *words, about=job.number, **facts)

    def wrangle(self, job):
        """Tells the nemesis where frames run. Its user or an operator mends those that are held."""
        for row in self.ask(job, "frames", "--json", "--latest", job.job).rows or ():
            if row["state"] == "running" and row["node"] in self.world.farm.nodes:
                (self.world.keepers if row["name"].startswith("sim") else self.world.homes).append((now(), row["node"]))
            elif row["state"] == "held":
                self.ask(job, "requeue", job.job, row["name"], user=STRANGER, kind="trespass", seconds=10)
                (job.folder / f"bad-{row['name'].replace('.', '')}").unlink(missing_ok=True)
                self.ask(job, "requeue", job.job, row["name"], **self.draw.choice(({}, {"user": job.user})))
            elif row["state"] == "queued" and row["name"].startswith("burst") and not self.is_renting:
                self.world.ask(self.draw, "tag", self.draw.choice(self.world.farm.nodes), f"+{self.tag}")

    def follow(self, job):
        """Until its latest attempt has ended. Returns that one's status, or None if it is stuck."""
        since = now()
        while now() - max(self.world.calm_since or now(), since) < SHOT_SECONDS + CALM_SECONDS:
            rows = self.ask(job, "status", "--json", job.name, user=job.user).rows
            if rows and rows[0]["status"] is not None:
                job.note("ended", row=rows[0], drawn=[picture for picture in self.pictures if self.is_drawn(picture)])
                return rows[0]["status"]
            self.wrangle(job)
            time.sleep(2)
        self.world.record_stuck(job, "its frames")

    def is_drawn(self, picture):
        path = self.folder / picture
        lines = path.read_text(errors="replace").splitlines() if path.exists() else ()
        return len(lines) == LAYERS[self.pictures[picture]][1] and not any("draft" in line for line in lines)

    def resume(self, job):
        """By its user or an operator. After an answer of 75 it may have been resumed, and is then refused for as long as it runs."""
        for _ in range(100):
            name, who = self.draw.choice(((job.name, {"user": job.user}), (job.job, {})))
            if self.ask(job, "resume", name, **who).status == 0:
                return True
            if self.follow(job) is None:
                break
        return False

    def complete(self, job):
        """A fault may fail it aloud, and it is then resumed."""
        for _ in range(4):
            if (status := self.follow(job)) in (0, None) or not self.resume(job):
                break
        return status == 0

    def interrupt(self):
        """While the first frames run, a rush job takes their brushes, and a scene is saved again. Returns that one's pictures."""
        end = now() + 20
        while not (begun := [picture for picture in self.pictures if picture.startswith("beauty") and self.log_of(picture)]) and now() < end:
            time.sleep(0.2)
        self.world.ask(self.draw, "run", "--priority", 5, "-c", f"need --retry 9 -r brush={BRUSHES} sleep 1", kind="probe", seconds=15)
        edited = self.draw.choice(begun or ["beauty1"])
        self.save(edited)
        return [edited, edited.replace("beauty", "grade")]

    def run(self):
        draw, frames = self.draw, self.folder / "frames"
        frames.write_text("1-6\n")
        with frames.open() as listed:
            self.job = job = self.submit("studio", ARTIST, *[self.tag] * bool(self.tag), options=["--overlap"] * (draw.random() < 0.5),
                                         files={f"bad-beauty{draw.choice((2, 5, 6))}": ""}, stdin=listed.fileno(), pictures=list(self.pictures))
        frames.write_text("1-2\n")
        if job.job:
            grade = self.submit("grade", GRADER, options=["--after", job.job], follows=job.number)
            self.world.insist(draw, "limit", job.job, "--cores", 8, about=job.number, step="lowered")
            self.ask(job, "skip", job.job, "sim", user=GRADER, kind="trespass", seconds=10)
            edited = self.interrupt()
            if self.complete(job) and grade.job and self.complete(grade):
                self.compare("at its first end", edited)
                self.save(draw.choice(("beauty3", "beauty4") + ("sim1",) * (not self.world.stopping.is_set())))
                (self.folder / "beauty6").write_text("")
                if self.resume(job) and self.complete(job) and self.resume(grade) and self.complete(grade):
                    self.compare("once it was resumed")
                    self.world.shots.append(self)
                self.ask(job, "limit", job.job, "--cores", "none", user=ARTIST, step="raised")
            grade.finish(12)
        if (output := self.folder / "studio.out").exists():
            job.note("output", text=output.read_text(errors="replace"), logs={picture: self.log_of(picture) for picture in self.pictures})
        job.finish(12)


def studio(world, draw):
    Shot(world, draw).run()
