# The night of `make kept-night`: see lib/kept_night.sh. Control: there is no fault, and no upgrade.
# Time limit: 900 s
. lib/kept_night.sh
kept_night "$(either 30 0)"
