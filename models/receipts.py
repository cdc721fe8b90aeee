#!/usr/bin/env python3
"""Searches every history of one frame under `need -i -o`, through three attempts of its job and any three mishaps.

Frames with other outputs share nothing, so one is enough. The mishaps are: the loss of the script's node; that of the frame's,
after which a receipt that it had begun may land at any time; a power cut, which loses unsynced bytes though their stamp may stay;
an edit of the input; a signal, at which the renderer saves half a picture and exits with 0; and SIGKILL, which waits for no
stalled file server. `vp resume` may follow any attempt. With every rule in place:

- a frame is skipped only if its output is whole, and made from the present input;
- a frame that was reported, and whose files are untouched, is not run again;
- no two runs overlap.

The same holds when the next attempt begins beside the frame, as under `vp run --overlap`, unless the script removes the output,
or takes one that exists for finished. Those two must fail then, and only then, which is why that is no default.

Then each rule is taken out in turn, and one of those must fail. A dead node's late writes to the output are not modelled.
"""
import sys
from collections import deque
from typing import Iterator, NamedTuple, Optional

ATTEMPTS, MISHAPS = 3, 3
CAREFUL_HABITS = "none", "regenerates the input"  # What the script does at its top.
HABITS = *CAREFUL_HABITS, "removes the output", "skips what exists"
RULES = ("inputs in the name", "outputs in the name", "inputs stamped first", "sync", "receipt before the exit",
         "a file for each receipt", "no receipt after a signal", "stamps only while the exit waits")
RULES_OF_OVERLAP = "wait before running", "wait before skipping", "wait for every earlier attempt"
Name = tuple[int, int]  # A receipt's: the stamps of the input and of the output.


class Output(NamedTuple):
    stamp: int
    halves: tuple[Optional[int], Optional[int]]  # The input that each was made from.
    is_synced: bool = False


class Frame(NamedTuple):
    attempt: int
    step: str  # half, rest, sync, stamp, record or exit
    input: int
    was_signalled: bool = False
    name: Optional[Name] = None


class State(NamedTuple):
    attempt: int = 1
    script: str = "top"  # top, need, wait or ended
    frames: frozenset[Frame] = frozenset()
    stalled: frozenset[Frame] = frozenset()  # Killed, while their agents were still to take the stamps.
    input: int = 0
    output: Optional[Output] = None
    receipts: frozenset[Name] = frozenset()
    late: frozenset[Name] = frozenset()
    mishaps: int = 0
    is_reported: bool = False


Steps = Iterator[tuple[str, State]]


class Model(NamedTuple):
    habit: str
    without: str = ""
    overlaps: bool = False

    def name(self, state: State, stamp_of_input: int) -> Name:
        of_output = state.output.stamp if state.output else -1
        return (0 if self.without == "inputs in the name" else stamp_of_input,
                0 if self.without == "outputs in the name" else of_output)

    @staticmethod
    def written(state: State, halves: tuple[Optional[int], Optional[int]]) -> State:
        """A stamp never comes again."""
        names = [*state.receipts, *state.late, *(frame.name for frame in state.frames if frame.name)]
        return state._replace(output=Output(max((name[1] for name in names), default=0) + 1, halves))

    def script_steps(self, state: State) -> Steps:
        if state.script == "top":
            after = state._replace(script="need")
            if self.habit == "regenerates the input":
                after = after._replace(input=state.input + 1, is_reported=False)
            if self.habit == "removes the output":
                after = after._replace(output=None, is_reported=False)
            yield "top", after
        if state.script == "need":
            yield from self.need_steps(state)
        if state.script == "ended" and state.attempt < ATTEMPTS and (not state.frames or self.overlaps):
            yield "next attempt", state._replace(script="top", attempt=state.attempt + 1)

    def need_steps(self, state: State) -> Steps:
        oldest = state.attempt - 1 if self.without == "wait for every earlier attempt" else 1
        is_held_up = any(frame.attempt >= oldest for frame in state.frames)
        if self.habit == "skips what exists" and state.output:
            yield "skip", state._replace(script="ended")
        elif state.attempt > 1 and self.name(state, state.input) in state.receipts:
            if not is_held_up or self.without == "wait before skipping":
                yield "skip", state._replace(script="ended")
        elif not is_held_up or self.without == "wait before running":
            yield "run", state._replace(script="wait", frames=state.frames | {Frame(state.attempt, "half", state.input)})

    def frame_steps(self, state: State, frame: Frame) -> Steps:
        others = state.frames - {frame}
        output = state.output

        def then(step: str, after: State = state, name: Optional[Name] = None) -> State:
            return after._replace(frames=others | {frame._replace(step=step, name=name)})

        if frame.step == "half":
            yield "half", then("rest", self.written(state, (frame.input, None)))
        if frame.step == "rest":  # It opens its output again, whatever has become of that.
            yield "rest", then("sync", self.written(state, (output.halves[0] if output else None, frame.input)))
        if frame.step == "sync":
            synced = output._replace(is_synced=True) if output and self.without != "sync" else output
            yield "sync", then("stamp", state._replace(output=synced))
        if frame.step == "stamp" and output:
            name = self.name(state, state.input if self.without == "inputs stamped first" else frame.input)
            yield "stamp", then("record", name=name)
        elif frame.step == "stamp":
            yield "no output", then("exit")
        if frame.step == "record" and frame.name and self.without == "receipt before the exit":
            yield "record", then("exit", state._replace(late=state.late | {frame.name}))
        elif frame.step == "record" and frame.name:
            yield "record", then("exit", state._replace(receipts=state.receipts | {frame.name}))
        if frame.step == "exit" and state.script == "wait" and frame.attempt == state.attempt:
            is_whole = not frame.was_signalled and frame.input == state.input
            yield "exit", state._replace(frames=others, script="ended", is_reported=is_whole)
        elif frame.step == "exit":
            yield "exit", state._replace(frames=others)

    def late_steps(self, state: State) -> Steps:
        for name in state.late:
            kept = frozenset() if self.without == "a file for each receipt" else state.receipts
            yield "late receipt", state._replace(late=state.late - {name}, receipts=kept | {name})
        for frame in state.stalled:
            after = state._replace(stalled=state.stalled - {frame})
            if self.without == "stamps only while the exit waits" and state.output:
                after = after._replace(late=state.late | {self.name(state, frame.input)})
            yield "late stamps", after

    def mishaps(self, before: State) -> Steps:
        state = before._replace(mishaps=before.mishaps + 1)
        yield "script lost", state._replace(script="ended")
        if self.habit == "skips what exists":
            return  # Any other mishap misleads such a script, as it does on one machine.
        yield "input edited", state._replace(input=state.input + 1, is_reported=False)
        output = state.output
        torn = output._replace(halves=(None, None)) if output and not output.is_synced else output
        yield "power cut", state._replace(script="ended", frames=frozenset(), stalled=frozenset(), late=frozenset(), output=torn)
        for frame in state.frames:
            gone = state._replace(frames=state.frames - {frame})
            if frame.step == "record" and frame.name:
                gone = gone._replace(late=state.late | {frame.name})
            is_awaited = state.script == "wait" and frame.attempt == state.attempt
            yield "frame's node lost", gone._replace(script="need") if is_awaited else gone
            stalled = {frame} if frame.step in ("sync", "stamp") else set()
            yield "SIGKILL", gone._replace(script="ended", stalled=state.stalled | stalled)
            if frame.step == "rest":
                step = "sync" if self.without == "no receipt after a signal" else "exit"
                yield "signal", state._replace(frames=gone.frames | {frame._replace(step=step, was_signalled=True)})

    def steps(self, state: State) -> Steps:
        yield from self.script_steps(state)
        for frame in state.frames:
            yield from self.frame_steps(state, frame)
        yield from self.late_steps(state)
        if state.mishaps < MISHAPS:
            yield from self.mishaps(state)

    def search(self) -> tuple[int, Optional[str]]:
        """Gives the number of states, and the shortest history that goes wrong, if any does."""
        history: dict[State, tuple[str, ...]] = {State(): ()}
        queue = deque(history)
        while queue:
            before = queue.popleft()
            for step, after in self.steps(before):
                if fault := fault_in(before, step, after):
                    return len(history), f"{fault}: {', '.join((*history[before], step))}"
                if after not in history:
                    history[after] = (*history[before], step)
                    queue.append(after)
        return len(history), None


def fault_in(before: State, step: str, after: State) -> Optional[str]:
    if len(after.frames) > 1:
        return "two runs overlap"
    if step == "skip" and (not after.output or after.output.halves != (after.input, after.input)):
        return "a wrong frame is skipped"
    if step == "skip" and after.frames:
        return "a frame that is still running is skipped"
    if step == "run" and before.is_reported:
        return "a reported frame is run again"
    return None


def main() -> int:
    is_sound = True
    for habit in HABITS:
        states, fault = Model(habit).search()
        print(f"the script's habit is '{habit}': {fault or f'all holds in {states} states'}")
        is_sound &= fault is None
        states, fault = Model(habit, overlaps=True).search()
        print(f"    and with overlap: {fault or f'all holds in {states} states'}")
        is_sound &= (fault is None) == (habit in CAREFUL_HABITS)
    for rule in RULES + RULES_OF_OVERLAP:
        overlaps = rule in RULES_OF_OVERLAP
        searches = (Model(habit, rule, overlaps).search() for habit in (CAREFUL_HABITS if overlaps else HABITS))
        fault = next(filter(None, (fault for _, fault in searches)), None)
        print(f"without '{rule}': {fault or 'NOTHING FAILS'}")
        is_sound &= fault is not None
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
