"""Says which tier a case is in. README.md says what each tier is for."""
import re
from pathlib import Path

HERE = Path(__file__).resolve().parent
TIERS = ("results", "faults", "rates", "long")
DEFAULT_LIMIT = 90
LONG_LIMIT = 300
LOADED_GROUPS = ("neighbours", "holes", "overload")

# The ways in which a case injects a fault, loads a neighbour or reads a clock. To name one needlessly only costs time.
FAULTS = re.compile(r"""
    vp\ cluster\ (kill|pause|restart|partition|degrade|stop|down|revoke|\$|"\$)
  | \b(drop|unplug|cut_off|lose_server|lossy|far_away|stall|stallfs|nft|tc)\b
  | \b(with_store_alone|restore_store|upgrades_whole|etcd\w*|store|vpd|pkill|killall|renice|taskset|chrt)\b
  | \b(ip\ link|ip\ route|ss\ -\w*K|umount|false_clock|faketime|node-\S*\.pid|spawner|agent\w*|daemon\w*|lease_ms)\b
  | \bsignal\ (STOP|KILL)\b | \bsignal\ TERM\ "?(view|machine|nfs|up|node) | \bkill\ .*(pid_of\[|vp\ cluster\ status|\$client)
  | mount\ .*\bsize= | \bstaged\b | /dev/full
  | \b(bystander|unharmed|busy_farm|list_a_full_farm|wide_shot|keep_to_one_core|attacker)\b
  | \b(EPOCHREALTIME|SECONDS|milliseconds|monotonic|perf_counter|clock_gettime|gettimeofday|time\.time)\b | date\ .*%s
  | --deadline | --timeout | --grace | --evict | /proc/uptime
""", re.X)


def listed(name: str) -> set[str]:
    return {line for line in (HERE / name).read_text().splitlines() if line and not line.startswith("#")}


TIMED, RATES = listed("timed.txt"), listed("rates.txt")


def limit_of(case: Path) -> int:
    stated = re.search(r"^# Time limit: (\d+) s", case.read_text(), re.M)
    return int(stated[1]) if stated else DEFAULT_LIMIT


def is_loaded(case: Path) -> bool:
    return case.parent.name in LOADED_GROUPS or "\n# Time limit: " in "\n" + case.read_text()


def runs_alone(case: Path) -> str:
    """The line that says so, if any."""
    return "".join(re.findall(r"^# Runs alone[:,] .*", case.read_text(), re.M))


def tier_of(case: Path) -> str:
    code = re.sub(r"^\s*(#|//) .*", "", case.read_text(), flags=re.M)
    if limit_of(case) >= LONG_LIMIT:
        return "long"
    if case.stem in RATES:
        return "rates"
    if case.stem in TIMED or is_loaded(case) or runs_alone(case) or FAULTS.search(code):
        return "faults"
    return "results"
