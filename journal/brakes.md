# Brakes on verdicts

## The questions for 40 hosts

One machine has no network whose queues all of a host's nodes share, and cannot hold 320 shots on 1,000 nodes. So:

1. With 25 scattered nodes on each host, the coordinators' too, do 160 and 320 shots that start and stop together cost a node or a status?
2. Is a host that is killed amid the 160 reported within 10 s?
3. Do cuts of 135 and 486 nodes still cost only those nodes?
