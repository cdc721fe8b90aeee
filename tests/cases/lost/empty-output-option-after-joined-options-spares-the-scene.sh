# With LOG unset, `--output=$LOG` does not take the next word for the log's name, also after joined options such as `-dc`.
# Control: they are written apart.
cluster 1
echo precious >scene
try run 10 vp run $(either -dc '-d -c') 'echo "rendering $0"' --output= scene
[ "$status" != 0 ] || vp wait "$output"
[ "$(cat scene)" = precious ] || fail "the scene now holds '$(cat scene)'"
