"""The judge of a night finds each kind of fault in records that are made to have it."""
import tempfile
import unittest
from pathlib import Path

from nights.judge import Cut, judge
from nights.shots import Shot

SHOT = Shot("sh0", 20000, "vsh", 1, {"sh0-0": 10})
Record = list[tuple[float, str]]


def run(began: float, steps: int = 10, end: str = "finished") -> Record:
    lines = [(began, "began"), *((began + step / 10, "step") for step in range(1, steps + 1))]
    return lines + [(began + steps / 10, end)] if end else lines


def report(time: float) -> Record:
    return [(time, "reported")]


def faults(*records: Record, picture: str = SHOT.picture("sh0-0"), cuts: tuple[Cut, ...] = ()) -> str:
    with tempfile.TemporaryDirectory() as name:
        files = Path(name)
        for folder in "sh0", "records":
            (files / folder).mkdir()
        (files / "sh0/sh0-0.out").write_text(picture)
        for number, record in enumerate(records):
            (files / f"records/sh0-0.{number}").write_text("".join(f"{time} render1 {event}\n" for time, event in record))
        return "; ".join(judge([SHOT], files, files / "records", list(cuts))[1])


class Judge(unittest.TestCase):
    def test_a_frame_may_go_on_from_its_checkpoint_or_die_with_its_machine(self) -> None:
        self.assertEqual(faults(run(0, 4, "stopped"), run(5, 6), report(7)), "")
        self.assertEqual(faults(run(0, 4, ""), run(5), report(7), cuts=(Cut("render1", 0.45, 0.5),)), "")

    def test_work_that_died_otherwise_is_wasted(self) -> None:
        for cuts in (), (Cut("render2", 0.45, 0.5),), (Cut("render1", 3, 4),):
            self.assertIn("40.0% of the work was wasted", faults(run(0, 4, ""), run(5), report(7), cuts=cuts))

    def test_half_a_picture_is_not_delivered(self) -> None:
        self.assertIn("missing or wrong", faults(run(0, 4, "stopped"), report(1), picture=SHOT.picture("sh0-0")[:128]))

    def test_a_report_must_follow_the_last_run(self) -> None:
        self.assertIn("never reported", faults(run(0)))
        self.assertIn("rendered again", faults(run(0), report(2), run(3), report(5)))
        self.assertIn("before it had finished", faults(run(0), report(0.5)))

    def test_runs_must_not_overlap(self) -> None:
        self.assertIn("overlap", faults(run(0, 4, ""), run(0.3), report(2)))
