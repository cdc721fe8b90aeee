# A frame wants 48 MiB and asks for 32. Its first attempt stays until it is killed.
hello
grow() { be_unreported "grower$VP_ATTEMPT"; become swell 48 $((VP_ATTEMPT == 1 ? 0 : 1500)); }
need -m 32M --retry 20 --on memory grow &
collect
leave 0
