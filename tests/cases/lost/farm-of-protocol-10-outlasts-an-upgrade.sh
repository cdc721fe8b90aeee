# A farm is stopped under the build of 9c80b441, with jobs unfinished, and started under this one with no option. Its statuses, counts
# and settings are whole, and its `--retry` job runs again. There is no trigger, so the control is the same.
# Time limit: 120 s
upgrades_whole 9c80b441
