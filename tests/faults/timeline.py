"""An SVG of a campaign: a lane for each kind of fault, above the time that each operation took."""
import math
from xml.sax.saxutils import escape

WIDTH, LEFT, RIGHT, LANE, PLOT = 1200, 130, 20, 16, 320
DECADES = range(-3, 3)
COLOURS = ("#999999", "#56b4e9", "#009e73", "#e69f00", "#d55e00", "#cc79a7")
ORDER = ("move", "ps", "kill", "Ctrl-C", "crash report", "report, no majority")
MOST_POINTS = 1200  # Of each operation: the slowest, and an even sample of the rest.


def _text(x, y, text, anchor="end", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{escape(text)}</text>'


def _thinned(points):
    by_time = sorted(points, key=lambda point: point[1])
    slowest = MOST_POINTS // 6
    return by_time[-slowest:] + sorted(by_time[:-slowest])[::1 + len(points) // MOST_POINTS]


def draw(record, latencies):
    kinds = sorted({fault.kind for fault in record.faults})
    top, length = 20 + LANE * len(kinds) + 30, record.end - record.start

    def x(t):
        return LEFT + (WIDTH - LEFT - RIGHT) * (t - record.start) / length

    def y(seconds):
        decade = min(max(math.log10(max(seconds, 1e-9)), DECADES[0]), DECADES[-1])
        return top + PLOT * (DECADES[-1] - decade) / (len(DECADES) - 1)

    parts = [_text(LEFT - 8, 22 + LANE * lane, kind) for lane, kind in enumerate(kinds)]
    for fault in record.faults:
        parts.append(f'<rect x="{x(fault.start):.1f}" y="{11 + LANE * kinds.index(fault.kind)}" height="{LANE - 3}" '
                     f'width="{max(1, x(fault.t) - x(fault.start)):.1f}" fill="#0072b2" opacity=".4">'
                     f'<title>{escape(f"{fault.aim}: {(fault.etcd + fault.nodes)[:12]}")}</title></rect>')
    for seconds in (10.0 ** decade for decade in DECADES):
        parts.append(f'<path d="M{LEFT} {y(seconds):.0f}H{WIDTH - RIGHT}" stroke="{"#d55e00" if seconds == 10 else "#ddd"}"/>')
        parts.append(_text(LEFT - 8, y(seconds) + 4, f"{seconds:g} s"))
    for second in range(0, int(length), 30 * math.ceil(length / 600)):
        parts.append(_text(x(record.start + second), top + PLOT + 18, f"{second} s", "middle"))
    for index, (name, colour) in enumerate(zip(ORDER, COLOURS)):
        parts.append(_text(LEFT + 130 * index, top - 12, f"● {name}", "start", colour))
        dots = "".join(f"M{x(t):.0f} {y(seconds):.0f}h0" for t, seconds in _thinned(latencies.get(name, [])))
        parts.append(f'<path d="{dots}" stroke="{colour}" stroke-width="{3 + index // 3 * 2}" stroke-linecap="round"/>')
    return (f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {top + PLOT + 30}" font-family="sans-serif" '
            f'font-size="12">\n<rect width="100%" height="100%" fill="white"/>\n' + "\n".join(parts) + "\n</svg>\n")
