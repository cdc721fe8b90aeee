# Listings of a full farm end, though its 100 nodes share three cores. It may take 25 GiB. Control: each lists one job.
# Time limit: 300 s
taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-3:], sep=",")')" $$ >/dev/null
list_a_full_farm
