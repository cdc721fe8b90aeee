# The short form of lib/kept_night.sh, with one fault of each kind. Control: there is no fault, and no upgrade.
# Time limit: 240 s
. lib/kept_night.sh
kept_night "$(either 4 0)"
