vproc_library(node USES vproc_link vproc_core vproc_room vproc_balance)
