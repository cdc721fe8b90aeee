# Every machine has a /tmp/cache/old. A frame removes the artist's through a link, in the text of `bash -c`, and no other machine's. Control: dash.
machines 3
for n in 1 2 3; do on $n sh -c 'mkdir /tmp/cache; cd /tmp/cache; touch old1 old2 old3'; done
ln -s /tmp/cache cache
try shot 20 on 1 $(either "vp run" dash) -c 'for n in 1 2 3; do bash -c "sleep 0.3; rm -f cache/old$n" & done; wait; ls cache'
for n in 2 3; do [ "$(on $n ls /tmp/cache | wc -l)" = 3 ] || fail "machine $n has lost a file; $seen"; done
expect_or_failure ""
