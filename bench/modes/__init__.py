"""Each mode takes a Farm and the options, checks every answer, and returns its figures."""
from modes import capacity, faults, moves, phases, shapes, signals, stopping, turnover, views, waiting

MODES = {
    "main": stopping.main,
    "phases": phases.phases,
    "together": stopping.together,
    "shapes": shapes.shapes,
    "fault": faults.fault,
    "turnover": turnover.turnover,
    "mass-failure": turnover.mass_failure,
    "views": views.views,
    "big-group": signals.big_group,
    "small-signals": signals.small_signals,
    "flood": signals.flood,
    "churn": capacity.churn,
    "throughput": capacity.throughput,
    "memory": capacity.memory,
    "waiting": waiting.waiting,
    "moves": moves.moves,
    "lopsided": moves.lopsided,
}
