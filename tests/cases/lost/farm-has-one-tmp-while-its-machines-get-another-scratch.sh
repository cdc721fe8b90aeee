# One machine after another is started again with another folder for `scratch`. The first takes no work, and `vp nodes` says why.
# Once the operator has marked the new folder, those that have it take it all. A job has one /tmp throughout. Control: they keep the old folder.
# Time limit: 150 s
machines 3
install -dm1777 other
have_work() { on 2 vp nodes --json | jq -e "all(.state == \"up\") and map(select((.why // \"\") == \"\").node) == $1" >/dev/null; }
change() {
	on "$1" vp cluster kill "$1" >/dev/null
	trigger on "$1" mount --bind other scratch
	try again 40 on "$1" vp cluster restart "$1"
	[ -z "${3-}" ] || await mark "$1"
	within 40 have_work "$(either "$2" '[1,2,3]')" || fail "$(on 2 vp nodes)"
	# shellcheck disable=SC2016
	try job 30 on 3 vp run --place random -c 'for f in 1 2 3 4 5 6 7 8; do echo $f >/tmp/$1.$f & done; wait; cat /tmp/$1.*' shot "frame$1"
	expect 0 "1 2 3 4 5 6 7 8"
}
change 3 '[1,2]'
control || on 2 vp nodes | grep -c "lacks the shared folder /mnt/scratch" >/dev/null || fail "$(on 2 vp nodes)"
change 2 '[2,3]' marked
