# checks-1100: the count of a wave's connections passed by its seed's luck

`Crossings.AWaveReachesFortyMachinesOfManyNodesInOne` counted 40 connections, not 39. It passed at 949b455b.

**Found by** a run of `node_test`.

**Cause.** From a trace of seed 3. At 224 ms, node 271 sends `Recovered` to node 7, which has no lease until about 349 ms, and so acknowledges nothing. After `shared_patience`, 271 doubts gateway 1 and probes through 2. The listing begins at 3.8 s, well within `gateway_doubt`. Its first `Visit` crosses from 1 to 271, but the `SubscribeToWave` that answers it crosses from 271 to 2: the 40th connection. The links do what they are designed to do.

It is no regression. Of seeds 1 to 24, four fail at 949b455b (2, 8, 14, 17) and four at cc4e213c (3, 7, 17, 22), and start-up takes about as many probes (410 and 427 on average). Which commit changed the course of seed 3 was not sought.

**Wrong guess.** That it is enough to wait out `gateway_doubt`. That passes seed 3, but fails 4 of seeds 1 to 160 (116, 118, 128, 150). A trace of such a failure (seed 8 at 949b455b) shows that start-up also leaves detours, which do not expire: the pair's next message retries the direct way. A listing beforehand should clear them, but the test would no longer measure a node's first wave.

**Fix.** In the test alone. Once the farm is ready it restarts the asker, so that both ends forget its ways, and waits out any doubt from that one join. The seed, the sizes and both exact counts are as before.

**Test.** All three `Crossings` tests pass on each of seeds 1 to 160. With `way_by_gateways` broken so that a sender skips its own gateway, the two that have gateways fail (78 connections for 39, and 8 for 2).

**Cost.** 30 s more of simulated time. The three tests take 2 s together.
