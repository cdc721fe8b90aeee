# A trap's first command removes it. Two signals have come by then, and the trap runs once. The control runs in dash.
cluster 2
cat >shot <<'END'
trap 'trap - CONT; echo resumed' CONT
(kill -CONT $$; kill -CONT $$)
echo end
END
try shot 10 $(either 'vp run' dash) shot
expect 0 'resumed end'
