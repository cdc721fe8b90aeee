# A firewall stops the TCP of one machine of five, whose three nodes all have work. Ctrl-C gives the prompt back within 30 s
# to a job that never used that machine, and the job can be listed.
# Time limit: 120 s
machines 5 3
start other on 4 vp run --place here -c 'for n in 13 14 15; do { migrate $n && echo "on $n" && sleep 1000; } & done; wait'
await eval '[ "$(grep -c ^on other.out)" = 3 ]'
start shot on 4 vp run --place here -c 'for n in 2 5 8; do { migrate $n && sleep 1000; } & done; echo started $$; wait'
await said shot started
trigger drop ip saddr 198.18.0.5 ip protocol tcp
start first_listing on 4 vp ps
sleep 15
try listing 5 on 4 vp ps --job "$(sed -n 's/^started //p' shot.out)"
[ "$status" = 0 ] && [ "$(grep -c 'sleep 1000$' listing.out)" = 3 ] || fail "$seen"
signal INT shot
finish shot 30
[ "$status" = 130 ] || fail "$seen"
