# Run with --retry. Its first attempt waits to be lost.
echo "= $VP_ATTEMPT begins $(whereami)"
[ "$VP_ATTEMPT" != 1 ] || sleep 600
