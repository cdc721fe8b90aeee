# On a farm with no scratch folder, receipts are in the job's directory, which a team shares. A colleague cannot remove a user's pictures
# there, but renames their folder to the receipts' name. They are still there when the job is no longer listed. Control: any other name.
scratch='' machines 3
install -d -m 777 shot
user() { on 1 env -C shot victim "$@"; }
user sh -c 'mkdir pictures; echo precious >pictures/1.exr'
job=$(user vp run --detach --retry 0 -c 'need -o done touch done')
user vp wait "$job"
! attacker rm -f shot/pictures/1.exr 2>/dev/null || fail "set-up: he can remove it anyway"
name=$(echo shot/.vp-receipts-*)$(either -removed -other)
attacker mv shot/pictures "$name"
# Large records push the job out of the list, as a day would.
for n in {1..10}; do large[n]="LARGE$n=$(openssl rand 90000 | base64 -w0)"; done
while user vp jobs "$job" &>/dev/null; do user vp wait "$(user env "${large[@]}" vp run --detach --output /dev/null --retry 0 true)"; done
sleep 3
[ -e "$name/1.exr" ] || fail "the user's pictures were removed"
